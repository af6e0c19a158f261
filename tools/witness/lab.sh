#!/usr/bin/env bash
# lab.sh [MENDLOG]: random faults on one machine, as root, with a network and a file system for each replica.
# See README.md. It keeps the replicas' logs if it fails.
set -uo pipefail
[ -n "${IN_LAB:-}" ] || IN_LAB=1 exec unshare --mount --net "$0" "$@"

here=$(cd "$(dirname "$0")" && pwd)
MENDLOG=$(realpath "${1:-$here/../../target/release/mendlog}")
seconds=${DURATION:-120} rate=${RATE:-10000} singles=${SINGLES:-0} seed=${SEED:-$RANDOM}
read -ra faults <<<"${FAULTS:-power power kill freeze isolate deafen mute link choke stall fill wipe old damage}"
home=$(mktemp -d -t witness.XXXXXX)
export MENDLOG WITNESS=${WITNESS:-$here/witness} MENDLOG_CLUSTER=witness MENDLOG_PEERS
[ -x "$WITNESS" ] || { echo "error: run \`go build\` in $here first" >&2 && exit 2; }

all="0 1 2 3 4 5"
addresses=$(seq -s, -f 10.0.%g.2:7400 0 5) MENDLOG_PEERS=$(seq -s, -f 10.0.%g.2:7500 0 5)

# each "0 1" COMMAND...: runs COMMAND REPLICA ... for those replicas at once.
each() {
    local replica job jobs=() failed=0
    for replica in $1; do
        "$2" "$replica" "${@:3}" &
        jobs+=($!)
    done
    for job in "${jobs[@]}"; do wait "$job" || failed=1; done
    return $failed
}

act() {
    NOTES=$home/notes-$1 MENDLOG_DATA=$home/disk-$1/data MENDLOG_REPLICA=$1 MENDLOG_LISTEN=10.0.$1.2:7400 \
        nsenter --net="$home/net-$1" "$here/replica.sh" "${@:2}"
}

# This namespace is the router, and the clients' home.
build() {
    touch "$home/net-$1" && unshare --net="$home/net-$1" true
    ip link add name "to-$1" type veth peer name wire netns "$home/net-$1"
    ip address add "10.0.$1.1/24" dev "to-$1" && ip link set "to-$1" up
    nsenter --net="$home/net-$1" sh -c "ip address add 10.0.$1.2/24 dev wire; ip link set wire up; ip route add default via 10.0.$1.1"
    truncate -s "${DISK:-4G}" "$home/image-$1" && mkfs.ext4 -q -m 0 "$home/image-$1" && mkdir "$home/disk-$1" && plug "$1"
}

# The journal is committed only when somebody asks, so that a missing flush has time to show.
plug() { mount -o loop,commit=600 "$home/image-$1" "$home/disk-$1"; }

cut_power() {
    act "$1" freeze
    "$WITNESS" unplug --mount "$home/disk-$1"
    act "$1" kill
    until umount "$home/disk-$1" 2>/dev/null; do sleep 0.1; done
    plug "$1"
}

# drop "0 1" "2 3": loses all that the first send to the second.
drop() {
    for from in $1; do for to in $2; do ip rule add from "10.0.$from.2" to "10.0.$to.2" blackhole priority 9; done; done
}

choke() { tc qdisc add dev "to-$1" root tbf rate 8mbit burst 64k latency 100ms; }
unchoke() { tc qdisc del dev "to-$1" root; }
stall() { fsfreeze "$2" "$home/disk-$1"; }

primary() {
    "$MENDLOG" status --addresses "$addresses" --deadline 300ms --json 2>/dev/null |
        awk '/"status":[^[]*ROLE_PRIMARY/ { print NR - 1; exit }'
}

# The contract allows one old disk at a time, so one replica gets all of those. Another gets the empty ones.
fault() {
    local kind=$1 who=$2 time=$3 others
    case $kind in wipe) who=$((seed % 6)) ;; old) who=$(((seed + 3) % 6)) ;; damage) who=$all ;; esac
    others=$(tr -d "$who" <<<012345 | sed 's/./& /g')
    others=${others:-$all}
    echo "$(date -u +%T.%3N) fault: $kind of $who, $time s"
    case $kind in
    power) each "$who" cut_power && sleep $((time / 3)) && each "$who" act start ;;
    kill) each "$who" act kill && sleep $((time / 2)) && each "$who" act start ;;
    freeze) each "$who" act freeze && sleep "$time" && each "$who" act thaw ;;
    isolate) drop "$who" "$others" && drop "$others" "$who" && sleep "$time" ;;
    deafen) drop "$others" "$who" && sleep "$time" ;;
    mute) drop "$who" "$others" && sleep "$time" ;;
    link) drop "$who" "${others:0:3}" && sleep "$time" ;;
    choke) each "$who" choke && sleep "$time" && each "$who" unchoke ;;
    stall) each "$who" stall --freeze && sleep "$time" && each "$who" stall --unfreeze ;;
    fill) each "$who" act fill && sleep "$time" && each "$who" act make-room ;;
    wipe) act "$who" wipe && act "$who" start ;;
    old) act "$who" copy && sleep "$time" && act "$who" put-back && act "$who" start ;;
    damage) each "$who" act damage 20 ;;
    esac
    while ip rule del priority 9 2>/dev/null; do :; done
}

clean_up() {
    each "$all" act kill
    umount "$home"/disk-? "$home"/net-?
    rm -rf "$home"/image-? "$home"/notes-?/old-copy "$home/record"
    [ -n "${held:-}" ] && rm -rf "$home" && echo "all held" || echo "FAILED: see $home"
}

trap clean_up EXIT
echo "seed $seed" && RANDOM=$seed
ip link set lo up && echo 1 >/proc/sys/net/ipv4/ip_forward
for replica in $all; do build "$replica" || exit 2; done
each "$all" act found 6 && sync -f "$home"/disk-? || exit 2

"$WITNESS" record --addresses "$addresses" --record "$home/record" --duration "${seconds}s" --rate "$rate" \
    --patience "${PATIENCE:-120}s" &
[ "$singles" = 0 ] || "$MENDLOG" bench --addresses "$addresses" --rate "$singles" --clients 900 --holds 0.3 \
    --duration $((seconds - 3))s --deadline 40s >"$home/bench" 2>&1 &
end=$((SECONDS + seconds - 10))
sleep 3
while ((SECONDS < end)); do
    one=$((RANDOM % 6)) leader=$(primary)
    targets=("${leader:-$one}" "${leader:-$one}" "$one" "$((one / 2 * 2)) $((one / 2 * 2 + 1))" "$one $(((one + 2) % 6)) $(((one + 3) % 6))" "$all")
    fault "${faults[RANDOM % ${#faults[@]}]}" "${targets[RANDOM % 6]}" $((1 + RANDOM % 6))
    sleep "$((RANDOM % 3)).$((RANDOM % 10))"
done
wait
[ "$singles" = 0 ] || cat "$home/bench"
"$WITNESS" check --addresses "$addresses" --record "$home/record" && each "$all" act finish && held=1
