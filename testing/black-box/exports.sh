# The exports of lab.sh, which reads this file. `blackbox check --exports` compares their files with the log.

# export_for SECONDS FLAG...: exports as the auditor, and is killed if that takes longer, or when the load ends.
export_for() {
    [ -z "${TLS:-}" ] || local -x MENDLOG_TLS_CERT=$home/certs/auditor.pem MENDLOG_TLS_KEY=$home/certs/auditor.key
    local limit=$1
    ((${limit%.*} < end + 10 - SECONDS)) || limit=$((end + 10 - SECONDS))
    timeout --foreground -s KILL "$limit" "$MENDLOG" export --addresses "$addresses" --to "$home/exports" --format csv "${@:2}" >>"$home/export-log" 2>&1
    local code=$?
    echo "$(date -u +%T.%3N) export ${*:2} ended with $code" >>"$home/export-log"
    # It may be killed, or get no answer.
    [[ " 0 5 124 137 " == *" $code "* ]] || echo "error: an export ended with $code" | tee -a "$home/errors"
}

follow_exports() { while ((SECONDS < end)); do export_for "$((1 + RANDOM % 15)).$((RANDOM % 100))" --follow --every 1s; done; }

# Exports the last closed cycle every few seconds, unless it has been. A third of the runs are killed within 0.2 s.
export_cycles() {
    local limits cycle
    while sleep 5 && ((SECONDS < end)); do
        limits=(20 20 "0.$((RANDOM % 2))$((1 + RANDOM % 9))")
        cycle=$("$MENDLOG" cycle show --json --addresses "$addresses" --deadline 3s 2>/dev/null | grep -om 1 '"cycle":"\?[0-9]*' | tr -dc 0-9)
        [[ -z $cycle || -e $home/exports/cycle-$cycle ]] || export_for "${limits[RANDOM % 3]}" --cycle "$cycle"
    done
}

# Lets the follower reach the end of the log, for up to two minutes.
finish_exports() {
    local last=$("$MENDLOG" position-at 2200-01-01 --addresses "$addresses")
    "$MENDLOG" export --addresses "$addresses" --to "$home/exports" --format csv --follow --every 1s >>"$home/export-log" 2>&1 &
    for _ in {1..600}; do
        (($(grep -os '"position":[0-9]*' "$home/exports/cursor.json" | cut -d: -f2) + 0 >= last)) && break || sleep 0.2
    done
    kill $!
    wait $!
}
