# The gray failures of lab.sh, which reads this file. A replica that they slow still counts among the four that must serve.

machines_at() { for machine in $all; do ((machine / 2 % 3 != $1)) || echo -n "$machine "; done; }

# set_links "0 2" ROUND_TRIP_MS LOSS MBIT_S: changes every link of those sites, both ways.
set_links() {
    local site other
    for site in $1; do for other in 0 1 2; do printf '%s\n' "$site $other ${*:2}" "$other $site ${*:2}"; done; done >"$home/links"
}

# Lets a replica run for a quarter of the time.
stutter() {
    local until=$((SECONDS + $2))
    while ((SECONDS < until)); do act "$1" stutter 10; done
}

# hamper lossy|narrow|distant|stutter MACHINES SECONDS
hamper() {
    local who=$2 usual=${APART:-} sites site
    if [ "$1" != stutter ]; then
        [ -n "$usual" ] || { echo "error: the fault $1 needs APART" && return 1; }
        sites=$(for machine in $2; do echo $((machine / 2 % 3)); done | sort -u)
        who=$(for site in $sites; do machines_at "$site"; done)
    fi
    each "$who" tell slowed
    case $1 in
    lossy) set_links "$sites" "${usual%ms}" 0.01 0 ;;
    narrow) set_links "$sites" "${usual%ms}" 0 "${NARROW_MBIT:-8}" ;;
    distant) set_links "$sites" 60 0 0 ;;
    stutter) each "$who" stutter "$3" ;;
    esac
    [ "$1" = stutter ] || { sleep "$3" && set_links "$sites" "${usual%ms}" 0 0; }
    each "$who" tell eased
}
