#!/usr/bin/env bash
# capture-undecodable.sh BINARY: makes 0.6.0 log requests that no release can decode, and packs its files. See ../README.md.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath "${1:?give the binary of 0.6.0}")
host=127.14.0.2
export MENDLOG_CLUSTER=test MENDLOG_GEOMETRY=tiny MENDLOG_ADDRESSES=$host:7400 MENDLOG_PEERS=$host:7500

# The ledger is dated in the past, so that every later start sees the same leap of the clock.
export FAKETIME=$(($(date -d 2026-01-01 +%s) - $(date +%s))) FAKETIME_DONT_FAKE_MONOTONIC=1
library=$(faketime now printenv LD_PRELOAD)
mendlog() { LD_PRELOAD=$library "$binary" "$@"; }

home=$(mktemp -d)
cd "$home" && mkdir store said
mendlog format --data 0 --replica 0 --replicas 1
LD_PRELOAD=$library "$binary" start --insecure --data 0 --replica 0 --listen "$host:7400" --http "$host:7600" \
    --archive file:///proc/self/cwd/store 2>0.log &
replica=$!
trap 'kill $replica 2>/dev/null || true; rm -r "$home"' EXIT
mendlog status --wait 60s
mendlog account create 1 --bank 1 --currency GBP --overdraft-limit 1000000
mendlog account create 2 3 --bank 2 --currency GBP

uuid() { printf '00000000-0000-4000-8000-%012d' "$1"; }
payment() { echo "{\"id\": \"$(uuid "$1")\", \"debitAccount\": 1, \"creditAccount\": 2, \"amount\": $1 ${2:-}}"; }
# send CLIENT TRANSFERS
send() {
    curl --silent --header 'content-type: application/json' "http://$host:7400/mendlog.v1.LedgerService/CreateTransfers" \
        --data "{\"clientId\": \"$(uuid "$1")\", \"requestNumber\": 1, \"transfers\": [$2]}" >/dev/null
}
hold() { payment 1 ", \"kind\": \"TRANSFER_KIND_HOLD\", \"timeoutSeconds\": $1"; }

send 1 "$(hold 2592000)"
# Every tenth request has the repeat of the hold between two new payments. The pauses make requests share batches.
senders=
for client in $(seq 10 209); do
    ((client % 20 != 10)) || kill -STOP $replica
    transfers=$(payment "$client")
    ((client % 10 != 0)) || transfers+=", $(hold 2147483647), $(payment "9$client")"
    send "$client" "$transfers" &
    senders+=" $!"
    ((client % 20 != 1)) || kill -CONT $replica
done
wait $senders
sleep 5
mendlog log --json >said/log.json
mendlog account show 1 2 3 --json >said/accounts.json
kill $replica && wait
tar --create --xz --sparse --sort=name --owner=0 --group=0 --numeric-owner --file "$here/undecodable.tar.xz" 0 store said
