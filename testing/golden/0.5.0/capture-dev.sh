#!/usr/bin/env bash
# capture-dev.sh BINARY: packs what `mendlog dev` of 0.5.0 leaves behind. See ../README.md.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath "${1:?give the binary of 0.5.0}")
export MENDLOG_ADDRESSES=127.11.0.1:7400

# The ledger is dated in the past, so that every later start sees the same leap of the clock.
export FAKETIME=$(($(date -d 2026-01-01 +%s) - $(date +%s))) FAKETIME_DONT_FAKE_MONOTONIC=1
library=$(faketime now printenv LD_PRELOAD)
mendlog() { LD_PRELOAD=$library "$binary" "$@"; }

home=$(mktemp -d)
cd "$home"
LD_PRELOAD=$library "$binary" dev --replicas 1 --listen "$MENDLOG_ADDRESSES" &
trap 'kill $(jobs -p) 2>/dev/null || true; rm -r "$home"' EXIT
mendlog status --wait 60s
mendlog account create 1 2 --bank 1 --currency GBP --overdraft-limit 10000
mendlog pay --from 1 --to 2 --amount 25
sleep 5
kill $! && wait
tar --create --xz --sparse --sort=name --owner=0 --group=0 --numeric-owner --exclude 'replica-*.log' \
    --file "$here/dev.tar.xz" mendlog-data
