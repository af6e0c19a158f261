#!/usr/bin/env bash
# Measures the cost of TLS with six replicas on this machine. Run it when the machine is quiet. It needs curl and jq.
#
#   benchmarks/tls.sh rate [BENCH FLAGS]      the highest rate without TLS and with it, in alternate runs
#   benchmarks/tls.sh restart [BENCH FLAGS]   the longest pause in a rolling restart under load, with TLS
#
# ROUNDS is the number of runs (5), DATA is the directory for the data (target), and MENDLOG is the binary.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ -z "${MENDLOG:-}" ]; then
    cargo build --release --quiet
    MENDLOG=target/release/mendlog
fi
root=$(mktemp -d "${DATA:-target}/measure-XXXX")
host=127.200.$(($$ >> 8 & 255)).$(($$ & 255))
replicas=(0 1 2 3 4 5)
pids=()
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$root"' EXIT

addresses() { printf "$host:$1%s\n" "${replicas[@]}" | paste -sd,; }
certificate() { echo --tls-ca "$root/ca.pem" --tls-cert "$root/$1.pem" --tls-key "$root/$1.key"; }
is_ready() { curl -sf --noproxy '*' "http://$host:760$1/readyz" >/dev/null; }
primary() { "$MENDLOG" status --json $(client) | jq 'select(.status.role == "ROLE_PRIMARY") | .status.replica // 0'; }
client() { echo --addresses "$(addresses 740)" $([ "$mode" = plain ] || certificate operator); }
bench() { "$MENDLOG" bench --json $(client) "$@"; }

start() {
    MENDLOG_ALLOW_NO_ARCHIVE=true "$MENDLOG" start --data "$root/data/$1" --cluster measure --replica "$1" --peers "$(addresses 750)" \
        --listen "$host:740$1" --http "$host:760$1" --log-level error \
        $([ "$mode" = plain ] && echo --insecure || certificate "replica-$1") &
    pids[$1]=$!
}

await() { for _ in $(seq 600); do is_ready "$1" && return; sleep 0.1; done; echo "replica $1 is not ready" >&2; exit 1; }

found() {
    for at in "${replicas[@]}"; do
        "$MENDLOG" format --data "$root/data/$at" --cluster measure --replica "$at" --replicas 6 >/dev/null
        start "$at"
    done
    for at in "${replicas[@]}"; do await "$at"; done
}

stop_all() { kill "${pids[@]}"; wait "${pids[@]}"; rm -rf "$root/data" "$root"/*.founding; }

# The processor time that the replicas have used, in microseconds.
cpu() {
    for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done |
        awk -v tick="$(getconf CLK_TCK)" '{ used += $14 + $15 } END { printf "%.0f", used * 1e6 / tick }'
}

rate() {
    for round in $(seq "${ROUNDS:-5}"); do
        for mode in $([ $((round % 2)) = 1 ] && echo plain tls || echo tls plain); do
            found
            bench "$@" >"$root/report"
            jq -c --arg mode $mode --argjson cpu "$(cpu)" \
                '{$mode, rate: (.rate | round), p99_ms: .wait_ms.p99, cpu_us_each: ($cpu / .answered * 100 | round / 100)}' \
                "$root/report" | tee -a "$root/runs"
            stop_all
        done
    done
    jq -sc 'def median($mode): map(select(.mode == $mode).rate) | sort | .[length / 2 | floor];
        {plain: median("plain"), tls: median("tls")} | .kept = (.tls / .plain * 100 | round / 100)' "$root/runs"
}

# Restarts the replicas in number order, ignoring which is the primary, so that the primary may change many times.
restart() {
    mode=tls
    for _ in $(seq "${ROUNDS:-5}"); do
        found
        bench "$@" >"$root/report" &
        local load=$! handovers=0
        sleep 4
        for at in "${replicas[@]}"; do
            [ "$(primary)" != "$at" ] || handovers=$((handovers + 1))
            kill "${pids[at]}"
            wait "${pids[at]}"
            start "$at"
            await "$at"
            sleep 1
        done
        kill -0 $load || { echo "the load ended before the restarts did: give it a longer --duration" >&2; exit 1; }
        wait $load
        jq -c --argjson handovers $handovers \
            '{$handovers, answered, failed, shed, wrong, checked, longest_pause_ms, wait_ms: (.wait_ms | {p99, max})}' "$root/report"
        stop_all
    done
}

"$MENDLOG" certs --dir "$root" --cluster measure --replicas 6 --hosts "$host" >/dev/null
case ${1:-}:$# in
rate:1) rate --clients 900 --in-flight 4 ;;
restart:1) restart --clients 900 --rate 60000 --duration 30s ;;
rate:* | restart:*) "$@" ;;
*) sed -n 's/^# \?//; 2,7p' "$0" >&2; exit 2 ;;
esac
