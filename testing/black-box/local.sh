#!/usr/bin/env bash
# local.sh [MENDLOG]: the whole check on one machine, in about two minutes. It keeps its files if it fails.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
MENDLOG=$(realpath "${1:-$here/../../target/release/mendlog}")
port=${PORT:-7700} rate=${RATE:-3000} seconds=45
home=$(mktemp -d -t blackbox.XXXXXX)
export MENDLOG BLACKBOX=$home/blackbox MENDLOG_CLUSTER=blackbox
go build -C "$here" -o "$BLACKBOX" .

all=(0 1 2 3 4 5)
list() { seq -s, -f 127.0.0.1:%g "$1" $(($1 + 5)); }
addresses=$(list "$port")

# on "0 1" ACTION...: runs that action of replica.sh on those replicas in parallel.
on() {
    local replica jobs=()
    for replica in $1; do
        NOTES=$home/notes-$replica MENDLOG_DATA=$home/data-$replica MENDLOG_REPLICA=$replica \
            MENDLOG_PEERS=$(list $((port + 10))) MENDLOG_LISTEN=127.0.0.1:$((port + replica)) \
            MENDLOG_TLS_CERT=$home/certs/replica-$replica.pem MENDLOG_TLS_KEY=$home/certs/replica-$replica.key \
            "$here/replica.sh" "${@:2}" &
        jobs+=($!)
    done
    for job in "${jobs[@]}"; do wait "$job" || return; done
}

# fault WHO DO SECONDS UNDO
fault() {
    echo "$(date -u +%T.%3N) $2 $1"
    on "$1" "$2"
    sleep "$3"
    on "$1" "$4"
    sleep 1.5
}

primary() {
    "$MENDLOG" status --addresses "$addresses" --json | awk '/"status":[^[]*ROLE_PRIMARY/ { print NR - 1 }' || true
}

if [ -n "${ARCHIVE:-}" ]; then
    mkdir "$home/archive"
    export MENDLOG_ARCHIVE=file://$home/archive MENDLOG_PRUNE_WITH_ONE_STORE=true MENDLOG_KEEP=0s MENDLOG_GEOMETRY=tiny MENDLOG_ID_WINDOW=10s,1000
fi

as_banks=()
if [ -n "${TLS:-}" ]; then
    "$MENDLOG" certs --dir "$home/certs" --cluster blackbox --replicas 6 --hosts 127.0.0.1 --banks 1-5 >/dev/null
    export MENDLOG_TLS_CA=$home/certs/ca.pem MENDLOG_TLS_CERT=$home/certs/operator.pem MENDLOG_TLS_KEY=$home/certs/operator.key
    as_banks=(--bank-certs "$home/certs")
fi

trap 'on "${all[*]}" kill; echo "FAILED: see $home"' EXIT
on "${all[*]}" found 6
"$BLACKBOX" record --addresses "$addresses" --record "$home/record" --duration ${seconds}s --rate "$rate" "${as_banks[@]}" &
recorder=$!

sleep 2
# Set limits low enough for the banks to reach, so that the limits are checked through all the faults.
limit() { MENDLOG_LIMITS_SET_IN_ADVANCE=true "$MENDLOG" limits set --addresses "$addresses" "$@" >/dev/null; }
limit --bank 1 --open-holds 20
limit --bank 2 --transfers-per-second 200
limit --default --total-open-holds 150 --reserved-holds 40
on 4 copy
fault "$(primary)" kill 1 start
fault "$(primary)" freeze 2 thaw
fault "2 3" kill 1 start
on "${all[*]}" damage 20
fault "${all[*]}" kill 0.5 start
fault 1 wipe 0.5 start
sleep 3
fault "0 2 5" freeze 6 thaw
fault 4 put-back 0.5 start
sleep 3
on "${all[*]}" damage 20
fault "${all[*]}" kill 0.5 start

wait $recorder
"$BLACKBOX" check --addresses "$addresses" --record "$home/record"
"$BLACKBOX" tamper --addresses "$addresses" --record "$home/record"
on "${all[*]}" finish
trap - EXIT
rm -rf "$home"
echo "all held"
