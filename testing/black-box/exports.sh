# The exports of lab.sh, which reads this file. `blackbox check --exports` compares their files with the log.

# export_for SECONDS FLAG...: exports as the auditor, and is killed if that takes longer.
export_for() {
    [ -z "${TLS:-}" ] || local -x MENDLOG_TLS_CERT=$home/certs/auditor.pem MENDLOG_TLS_KEY=$home/certs/auditor.key
    timeout --foreground -s KILL "$1" "$MENDLOG" export --addresses "$addresses" --to "$home/exports" --format csv "${@:2}" >>"$home/export-log" 2>&1
    local code=$?
    echo "$(date -u +%T.%3N) export ${*:2} ended with $code" >>"$home/export-log"
    # It may be killed, or get no answer.
    [[ " 0 5 124 137 " == *" $code "* ]] || echo "error: an export ended with $code" | tee -a "$home/errors"
}

follow_exports() { while ((SECONDS < end)); do export_for "$((1 + RANDOM % 15)).$((RANDOM % 100))" --follow --every 1s; done; }

# Exports the last closed cycle every few seconds. A third of the runs are killed within 200 ms.
export_cycles() {
    local limits
    while sleep 5 && ((SECONDS < end)); do
        limits=(20 20 "0.$((RANDOM % 2))$((1 + RANDOM % 9))")
        ! grep -qs '"cycle":\([2-9]\|1[0-9]\)' "$home/exports/cursor.json" || export_for "${limits[RANDOM % 3]}"
    done
}

# Lets the follower go on until it gets no further.
finish_exports() {
    local cursor=
    until [ "$cursor" = "$(cat "$home/exports/cursor.json")" ]; do
        cursor=$(cat "$home/exports/cursor.json")
        export_for 4 --follow --every 1s
    done
}
