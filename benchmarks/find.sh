#!/usr/bin/env bash
# find.sh [MENDLOG]: times `mendlog find` on six replicas, and measures payments with and without one running.
set -euo pipefail
mendlog=$(realpath "${1:-target/release/mendlog}")
home=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$home"' EXIT
list() { seq -s, -f "${HOST:-127.0.0.1}:%g" "$1" $(($1 + 5)); }
MENDLOG_ADDRESSES=$(list 7800)
export MENDLOG_ADDRESSES

for replica in 0 1 2 3 4 5; do
    member=(--data "$home/$replica" --cluster find --replica "$replica")
    "$mendlog" format "${member[@]}" --replicas 6 >/dev/null 2>&1
    "$mendlog" start "${member[@]}" --peers "$(list 7810)" --listen "${HOST:-127.0.0.1}:780$replica" --insecure 2>"$home/$replica.log" &
done
"$mendlog" status --wait 60s >/dev/null

bench() { "$mendlog" bench --accounts "${ACCOUNTS:-200000}" --first-account 1 --banks 900 --json "$@" 2>/dev/null; }
bench --rate 1000000 --batch 1000 --duration "${FILL:-20s}" --holds 0.3 >/dev/null
entries=$("$mendlog" bank show --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["position"])')

# Exit code 4 means that nothing was found.
search() { "$mendlog" find --since 1h "$@" >/dev/null 2>&1 || [ $? = 4 ]; }
for test in "--reference none" "--reference-contains none" "--account 99999999" "--amount 99999999"; do
    rates=
    for _ in 1 2 3; do
        began=$(date +%s%N)
        read -ra flags <<<"$test"
        search "${flags[@]}"
        rates+=" $((entries * 1000 / ($(date +%s%N) - began)))"
    done
    echo "$test, in millions of entries a second, of $entries:$rates"
done

latency() { bench --rate "${RATE:-50000}" --duration 4s | python3 -c 'import json, sys; print(json.load(sys.stdin)["wait_ms"])'; }
for _ in 1 2 3; do
    echo "payments alone: $(latency)"
    touch "$home/searching"
    while [ -e "$home/searching" ]; do search --account 99999999; done &
    searcher=$!
    echo "beside searches: $(latency)"
    rm "$home/searching"
    wait $searcher
done
