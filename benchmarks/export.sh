#!/usr/bin/env bash
# export.sh [MENDLOG]: times `mendlog export` on six replicas, and measures payments with and without one running.
set -euo pipefail
ACCOUNTS=${ACCOUNTS:-1000000}
. "$(dirname "$0")/six-replicas.sh"

bench --rate 500000 --batch 1000 --duration "${FILL:-10s}" --holds 0.1 >/dev/null
"$mendlog" cycle close 1 >/dev/null

TIMEFORMAT='%R s, with %U s of user time and %S s of system time'
for format in parquet csv; do
    time "$mendlog" export --to "$home/books" --format "$format" | sed -n 1p
    du -sh "$home/books"/*/entries.*
    rm -r "$home/books"
done 2>&1

export_once() {
    "$mendlog" export --to "$home/books" >/dev/null
    rm -r "$home/books"
}
for _ in 1 2; do compare_latency exports 5s export_once; done
