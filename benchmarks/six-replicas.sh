# shellcheck shell=bash
# Sourced by a benchmark whose first argument may name the binary. It starts six replicas with their data in $home,
# and stops them when the benchmark exits. HOST is their address.
mendlog=$(realpath "${1:-target/release/mendlog}")
home=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$home"' EXIT
host=${HOST:-127.0.0.1}
list() { seq -s, -f "$host:%g" "$1" $(($1 + 5)); }
MENDLOG_ADDRESSES=$(list 7800)
export MENDLOG_ADDRESSES

for replica in 0 1 2 3 4 5; do
    member=(--data "$home/$replica" --cluster benchmark --replica "$replica")
    "$mendlog" format "${member[@]}" --replicas 6 >/dev/null 2>&1
    "$mendlog" start "${member[@]}" --peers "$(list 7810)" --listen "$host:780$replica" --insecure 2>"$home/$replica.log" &
done
"$mendlog" status --wait 60s >/dev/null

# Sends payments between $ACCOUNTS accounts, and prints the report as JSON.
bench() { "$mendlog" bench --accounts "$ACCOUNTS" --first-account 1 --banks 900 --json "$@" 2>/dev/null; }

# latency DURATION: prints how long payments wait at $RATE a second.
latency() { bench --rate "${RATE:-50000}" --duration "$1" | python3 -c 'import json, sys; print(json.load(sys.stdin)["wait_ms"])'; }

# compare_latency NAME DURATION COMMAND...: prints the latency of payments alone, and while COMMAND runs again and again.
compare_latency() {
    local name=$1 duration=$2
    shift 2
    echo "payments alone: $(latency "$duration")"
    touch "$home/repeating"
    while [ -e "$home/repeating" ]; do "$@"; done &
    local repeater=$!
    echo "beside $name: $(latency "$duration")"
    rm "$home/repeating"
    wait $repeater
}
