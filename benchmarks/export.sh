#!/usr/bin/env bash
# export.sh [MENDLOG]: times `mendlog export` on six replicas, and measures payments with and without one running.
set -euo pipefail
mendlog=$(realpath "${1:-target/release/mendlog}")
home=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$home"' EXIT
list() { seq -s, -f 127.0.0.1:%g "$1" $(($1 + 5)); }
MENDLOG_ADDRESSES=$(list 7800)
export MENDLOG_ADDRESSES

for replica in 0 1 2 3 4 5; do
    member=(--data "$home/$replica" --cluster export --replica "$replica")
    "$mendlog" format "${member[@]}" --replicas 6 >/dev/null 2>&1
    "$mendlog" start "${member[@]}" --peers "$(list 7810)" --listen "127.0.0.1:780$replica" --insecure 2>"$home/$replica.log" &
done
"$mendlog" status --wait 60s >/dev/null

bench() { "$mendlog" bench --accounts "${ACCOUNTS:-1000000}" --first-account 1 --banks 900 --json "$@" 2>/dev/null; }
bench --rate 500000 --batch 1000 --duration "${FILL:-10s}" --holds 0.1 >/dev/null
"$mendlog" cycle close 1 >/dev/null

TIMEFORMAT='%R s, with %U s of user time and %S s of system time'
for format in parquet csv; do
    time "$mendlog" export --to "$home/books" --format "$format" | sed -n 1p
    du -sh "$home/books"/*/entries.*
    rm -r "$home/books"
done 2>&1

latency() { bench --rate "${RATE:-50000}" --duration 5s | python3 -c 'import json, sys; print(json.load(sys.stdin)["wait_ms"])'; }
for _ in 1 2; do
    echo "payments alone: $(latency)"
    touch "$home/exporting"
    while [ -e "$home/exporting" ]; do
        "$mendlog" export --to "$home/books" >/dev/null
        rm -r "$home/books"
    done &
    exporter=$!
    echo "beside exports: $(latency)"
    rm "$home/exporting"
    wait $exporter
done
