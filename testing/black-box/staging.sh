#!/usr/bin/env bash
# staging.sh DIR: runs the copies of six replicas' directories in DIR/0 to DIR/5, with the stores in DIR/store-a and -b, as a
# staging cluster. It leaves them with a later view and a much longer log. lab.sh runs it with an empty network and mounts of its own.
set -uo pipefail
home=$1
ip link set lo up
unset MENDLOG_TLS_CA MENDLOG_TLS_CERT MENDLOG_TLS_KEY
export MENDLOG_PEERS=$(seq -s, -f 127.0.0.1:%g 7500 7505) MENDLOG_ADDRESSES=$(seq -s, -f 127.0.0.1:%g 7400 7405)
# The log records the stores, so their copies must appear at the same paths.
for store in ${MENDLOG_ARCHIVE:+a b}; do mount --bind "$home/store-$store" "$home/../disk-$store/store" || exit; done
trap 'kill -KILL $(jobs -p) 2>/dev/null' EXIT

start() {
    replicas=()
    for replica in {0..5}; do
        "$MENDLOG" start --insecure --data "$home/$replica" --replica "$replica" --listen "127.0.0.1:740$replica" >>"$home/log-$replica" 2>&1 &
        replicas+=($!)
    done
    "$MENDLOG" status --wait 30s >/dev/null
}

stop() { kill "${replicas[@]}" && wait; }

# Each start raises the view.
for _ in {1..4}; do
    start
    stop
done
start || exit
# The load is cut short, because its closing look-ups would only take time.
timeout 8 "$MENDLOG" bench --rate 40000 --batch 1000 --clients 2 --accounts 100 --threads 1 --duration 60s >/dev/null 2>&1
sleep 3
stop
exit 0
