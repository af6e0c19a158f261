#!/usr/bin/env bash
# capture.sh BINARY: runs clusters of the 0.6.0 binary, and packs what each left behind. See ../README.md.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath "${1:?give the binary of 0.6.0}")
# A plan calls the addresses that the archive names, so use one at which nothing else listens.
host=127.14.0.1
export MENDLOG_CLUSTER=test MENDLOG_GEOMETRY=tiny
export MENDLOG_ADDRESSES=$host:7400,$host:7401,$host:7402 MENDLOG_PEERS=$host:7500,$host:7501,$host:7502
# This URL stays right wherever the files are unpacked.
store=file:///proc/self/cwd/store

# The ledgers are dated in the past, so that every later start sees the same leap of the clock.
offset=$(($(date -d 2026-01-01 +%s) - $(date +%s)))
export FAKETIME=$offset FAKETIME_DONT_FAKE_MONOTONIC=1
library=$(faketime now printenv LD_PRELOAD)
mendlog() { LD_PRELOAD=$library "$binary" "$@"; }

# launch LEVEL: starts every replica.
launch() {
    for replica in 0 1 2; do
        LD_PRELOAD=$library "$binary" start --insecure --data $replica --replica $replica --listen "$host:740$replica" \
            --archive $store --max-level "$1" 2>>"$replica.log" &
    done
}

start() { launch "$1" && mendlog status --wait 60s; }

stop() { kill $(jobs -p) && wait; }

# found LEVEL: starts a new ledger in a new directory.
found() {
    home=$(mktemp -d) && cd "$home" && mkdir store said
    for replica in 0 1 2; do mendlog format --data $replica --replica $replica --replicas 3; done
    start "$1"
}

open_accounts() {
    mendlog account create 1 --bank 1 --currency GBP --overdraft-limit 1000000
    mendlog account create 2 3 --bank 2 --currency GBP
}

first_id() { grep -o '"id":"[^"]*' | cut -d'"' -f4 | sed -n 1p; }

# pay ROUND: logs each kind of transfer, a refusal, and enough payments to fill epochs.
pay() {
    paid=$(mendlog pay --from 1 --to 2 --amount 700 --reference "round $1" --json | first_id)
    mendlog pay --from 2 --to 3 --amount 1000000000 || [ $? = 3 ]
    mendlog return "$paid" --amount 200
    held=$(mendlog hold --from 1 --to 3 --amount 50 --timeout 30days --json | first_id)
    mendlog post "$held"
    mendlog hold --from 1 --to 3 --amount 9 --timeout 30days
    for amount in $(seq 40); do mendlog pay --from 1 --to $((2 + amount % 2)) --amount "$amount"; done
    mendlog cycle close "$1"
}

# use_level_6 CYCLE: logs what that level added.
use_level_6() {
    mendlog pay --from 1 --to 2 --amount 3 --id "00000000-0000-4000-8000-00000000000$1" --original-date "$(LD_PRELOAD=$library date -u +%FT%T.%3NZ)"
    mendlog account freeze 3 --debits
    mendlog pay --from 3 --to 2 --up-to 11 --despite-freeze
    mendlog cycle settle "$1" --bank 1
}

# pack NAME: stops the cluster, and packs it with what it said.
pack() {
    mendlog receipt keys >said/keys.txt
    mendlog receipt get "$paid" --keys said/keys.txt --output said/receipt.txt
    sleep 5
    mendlog log --json >said/log.json
    mendlog account show 1 2 3 --json >said/accounts.json
    stop
    tar --create --xz --sparse --sort=name --owner=0 --group=0 --numeric-owner --file "$here/$1.tar.xz" 0 1 2 store said
    cd "$here" && rm -r "$home"
}

trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
exec >/dev/null

found 6
printf 'id,bank,currency,overdraft_limit\n1,1,GBP,1000000\n2,2,GBP,0\n3,2,GBP,0\n' >accounts.csv
printf 'from,to,amount,reference\n1,2,4100, old one \n1,3,12,\n' >history.csv
mendlog load accounts.csv history.csv --created-at 2025-06-30T23:00:00Z
mendlog open
pay 1
use_level_6 1
pack level-6

found 5
open_accounts
pay 1
stop
start 6
sleep 5
mendlog level raise 6
pay 2
use_level_6 2
pack raised-to-6

# This restore gives up a payment and keeps a refusal. Only the operator and one bank have reconciled since.
found 6
open_accounts
pay 1
kept=$(mendlog status --json | grep -o '"commitPosition":"[0-9]*' | cut -d'"' -f4 | sort -n | tail -1)
mendlog pay --from 1 --to 2 --amount 5
mendlog pay --from 2 --to 3 --amount 1000000000 || [ $? = 3 ]
sleep 5
stop
rm -r 0 1 2
restore=(restore --archive $store --to-position "$kept" --data 0 1 2 --gone 0,1,2)
mendlog "${restore[@]}" --confirm "$(mendlog "${restore[@]}" | sed -n 's/^TOKEN: //p')"
launch 6
mendlog open --deadline 60s
mendlog status --wait 60s
incarnation=$(mendlog status --json | grep -o '"incarnation":"[0-9]*' | cut -d'"' -f4 | tail -1)
mendlog limits set --bank 1 --reconciled "$incarnation"
mendlog limits set --default --reconciled "$incarnation"
pay 2
use_level_6 2
pack restored
