#!/usr/bin/env bash
# capture-ids-at-5.sh BINARY: restores the ledger of capture-ids.sh, raises it to level 5, and packs its directory.
# That has all its history and no store, so a later release can start on it without anchors.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath "${1:?give the binary of 0.5.0}")
host=127.14.0.1
home=$(mktemp -d) && cd "$home" && tar --no-same-owner -xf "$here/ids.tar.xz"
export MENDLOG_CLUSTER=test MENDLOG_GEOMETRY=tiny MENDLOG_ADDRESSES=$host:7400 MENDLOG_PEERS=$host:7500 MENDLOG_INSECURE=true
archive=--archive=file:///proc/self/cwd/archive

# The ledger stays in the past, so that every later start sees the same leap of the clock.
export FAKETIME=$(($(date -d '2026-01-01 00:10' +%s) - $(date +%s))) FAKETIME_DONT_FAKE_MONOTONIC=1
library=$(faketime now printenv LD_PRELOAD)
run() { LD_PRELOAD=$library "$binary" "$@"; }

trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
token=$(run restore --data 0 --gone 0 --history all $archive --json | head -1 | jq -r .token)
run restore --data 0 --gone 0 --history all $archive --confirm "$token"
LD_PRELOAD=$library "$binary" start --data 0 --replica 0 --listen "$host:7400" --linger 0s 2>log &
until run limits show >/dev/null; do sleep 1; done
run open
run level raise 5
kill $(jobs -p) && wait
tar --create --xz --sort=name --owner=0 --group=0 --numeric-owner --file "$here/ids-at-5.tar.xz" 0 said
cd "$here" && rm -r "$home"
