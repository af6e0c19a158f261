#!/usr/bin/env bash
# capture.sh BINARY: runs clusters of the 0.5.0 binary, and packs what each left behind. See ../README.md.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath "${1:?give the binary of 0.5.0}")
# A plan calls the addresses that the archive names, so use one at which nothing else listens.
host=127.14.0.1
export MENDLOG_CLUSTER=test MENDLOG_GEOMETRY=tiny
export MENDLOG_ADDRESSES=$host:7400,$host:7401,$host:7402 MENDLOG_PEERS=$host:7500,$host:7501,$host:7502

# The ledgers are dated in the past, so that every later start sees the same leap of the clock.
offset=$(($(date -d 2026-01-01 +%s) - $(date +%s)))
export FAKETIME=$offset FAKETIME_DONT_FAKE_MONOTONIC=1
library=$(faketime now printenv LD_PRELOAD)
mendlog() { LD_PRELOAD=$library "$binary" "$@"; }

# start LEVEL: starts every replica. The store's URL stays right wherever the files are unpacked.
start() {
    for replica in 0 1 2; do
        LD_PRELOAD=$library "$binary" start --insecure --data $replica --replica $replica --listen "$host:740$replica" \
            --archive file:///proc/self/cwd/store --max-level "$1" 2>>"$replica.log" &
    done
    mendlog status --wait 60s
}

stop() { kill $(jobs -p) && wait; }

# pay ROUND: logs every outcome that a test repeats later, and enough payments to fill epochs.
pay() {
    local id=00000000-0000-4000-8000-0000000${1}
    mendlog pay --from 1 --to 2 --amount 700 --id "${id}0001" --reference "round $1"
    mendlog pay --from 2 --to 3 --amount 1000000000 --id "${id}0002" || [ $? = 3 ]
    mendlog return "${id}0001" --amount 200
    mendlog hold --from 1 --to 3 --amount 50 --timeout 30days --id "${id}0003"
    mendlog post "${id}0003"
    mendlog hold --from 1 --to 3 --amount 9 --timeout 30days
    for amount in $(seq 40); do mendlog pay --from 1 --to $((2 + amount % 2)) --amount "$amount"; done
    mendlog cycle close "$1"
}

# capture NAME LEVEL...: founds a ledger at the first level, and raises it to each of the others.
capture() {
    local name=$1 round=0 home
    home=$(mktemp -d) && cd "$home" && mkdir store said
    for replica in 0 1 2; do mendlog format --data $replica --replica $replica --replicas 3; done
    for level in "${@:2}"; do
        ((round == 0)) || stop
        start "$level"
        if ((round++ == 0)); then
            mendlog account create 1 --bank 1 --currency GBP --overdraft-limit 1000000
            mendlog account create 2 3 --bank 2 --currency GBP
        else
            mendlog level raise "$level"
        fi
        pay "$round"
    done
    if ((level >= 2)); then
        mendlog receipt keys >said/keys.txt
        mendlog receipt get "00000000-0000-4000-8000-0000000${round}0001" --keys said/keys.txt --output said/receipt.txt
    fi
    sleep 5
    mendlog log --json >said/log.json
    mendlog account show 1 2 3 --json >said/accounts.json
    stop
    tar --create --xz --sparse --sort=name --owner=0 --group=0 --numeric-owner --file "$here/$name.tar.xz" 0 1 2 store said
    cd "$here" && rm -r "$home"
}

trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
for level in 1 2 3 4 5; do capture "level-$level" $level >/dev/null; done
capture raised-to-5 1 2 3 4 5 >/dev/null
