#!/usr/bin/env bash
# find.sh [MENDLOG]: times `mendlog find` on six replicas, and measures payments with and without one running.
set -euo pipefail
ACCOUNTS=${ACCOUNTS:-200000}
. "$(dirname "$0")/six-replicas.sh"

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

for _ in 1 2 3; do compare_latency searches 4s search --account 99999999; done
