#!/usr/bin/env bash
# lab.sh [MENDLOG]: injects random faults on one machine. It must run as root, to give each replica its
# own network namespace and file system.
# See README.md. It keeps the record and the replicas' logs if it fails.
set -uo pipefail
[ -n "${IN_LAB:-}" ] || IN_LAB=1 exec unshare --mount --net "$0" "$@"

here=$(cd "$(dirname "$0")" && pwd)
MENDLOG=$(realpath "${1:-$here/../../target/release/mendlog}")
seconds=${DURATION:-120} rate=${RATE:-10000} singles=${SINGLES:-0} seed=${SEED:-$RANDOM}
machine_faults=${MACHINE-power power power kill freeze stall crawl fill skew mislead strand wipe old damage ${STANDBYS:+replace replace lose interrupt} ${DEVICES:+read-errors write-errors flush-errors drag}}
network_faults=${NETWORK-isolate deafen mute link shun muffle choke blur}
first_faults=${FIRST:-} reserve_mib=${RESERVE_MIB:-512}
store_faults=${ARCHIVE:+${STORE-hang unmount empty rot}}
home=$(mktemp -d -t blackbox.XXXXXX)
export MENDLOG BLACKBOX=${BLACKBOX:-$here/blackbox} MENDLOG_CLUSTER=blackbox MENDLOG_PEERS MENDLOG_RESERVE=${reserve_mib}MiB STOPS=$home/faults
[ -z "${PREVIOUS:-}" ] || export RELEASES=$home/releases PREVIOUS
[ -x "$BLACKBOX" ] || { echo "error: run \`go build\` in $here first" >&2 && exit 2; }
[[ $machine_faults != *skew* ]] || skewed=--skewed-clocks
if [[ "$machine_faults $first_faults" =~ skew|mislead|relay ]]; then
    faketime=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1) || { echo "error: skewed clocks need libfaketime" >&2 && exit 2; }
fi

for part in membership gray exports devices; do source "$here/$part.sh"; done
machines=$((6 + ${STANDBYS:-0})) next_member=6
all=$(seq -s ' ' 0 $((machines - 1))) standbys=$(seq -s ' ' 6 $((machines - 1)))
addresses=$(seq -s, -f 10.0.%g.2:7400 0 $((machines - 1))) MENDLOG_PEERS=$(seq -s, -f 10.0.%g.2:7500 0 5)
# The `mislead` fault changes only these two clocks. `shun` and `strand` silence two of the other four replicas.
misled="$((seed % 6)) $(((seed + 1 + seed / 6 % 5) % 6))"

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

# The recorder, and the programs that stand for disks, links and the operator, come before the replicas. Otherwise a busy
# machine stalls them, and that looks like a pause of the cluster.
promptly=(nice -n -10)

all_but() { tr -d "$1 " <<<"$all" | sed 's/./& /g'; }

# tell REPLICA CHANGE [SECONDS]: appends a line to the file for `blackbox check --faults`.
tell() { echo "$(date +%s%N) $2 $1 ${3:-}" >>"$home/faults"; }

# act REPLICA ACTION...: runs replica.sh in that replica's network namespace.
act() {
    local member=$(member_on "$1")
    ((member < 6)) || local -x MENDLOG_PEERS=$(cat "$home/peers-$1" 2>/dev/null) MENDLOG_PEER_ADDRESS=$(peer_address "$1")
    [[ -z ${STATEMENT_INDEX:-} || $1 = [04] ]] || local -x MENDLOG_STATEMENT_INDEX=$STATEMENT_INDEX
    MENDLOG=$home/mendlog-$1 NOTES=$home/notes-$1 MENDLOG_DATA=$home/disk-$1/${directory:-data} MACHINE_NUMBER=$1 MENDLOG_REPLICA=$member MENDLOG_LISTEN=10.0.$1.2:${port:-7400} \
        PRELOAD=${faketime:-} FAKETIME_TIMESTAMP_FILE=$home/clock-$1 FAKETIME_CACHE_DURATION=1 DONT_FAKE_MONOTONIC=1 \
        MENDLOG_TLS_CERT=$home/certs/replica-$member.pem MENDLOG_TLS_KEY=$home/certs/replica-$member.key \
        FAKETIME_DISABLE_SHM=1 nsenter --net="$home/net-$1" "$here/replica.sh" "${@:2}"
}

# Creates a replica's network namespace, clock and disk. The script's own namespace routes between them, and runs the clients.
build() {
    touch "$home/net-$1" && unshare --net="$home/net-$1" true
    ip link add name "to-$1" mtu 9000 type veth peer name wire mtu 9000 netns "$home/net-$1"
    ip address add "10.0.$1.1/24" dev "to-$1" && ip link set "to-$1" up
    nsenter --net="$home/net-$1" sh -c "ip address add 10.0.$1.2/24 dev wire; ip link set wire up; ip route add default via 10.0.$1.1"
    set_clock "$1" 0
    echo "$1" >"$home/member-$1"
    (($1 < 6)) || local PREVIOUS=
    ln -s "$(realpath "${PREVIOUS:-$MENDLOG}")" "$home/mendlog-$1"
    truncate -s "${DISK:-4G}" "$home/image-$1" && mkfs.ext4 -q -m 0 -b 4096 "$home/image-$1" && mkdir "$home/disk-$1" || return
    [ -z "${DEVICES:-}" ] || serve_device "$1" || return
    plug "$1"
}

# Turn off the periodic commit of the ext4 journal, which would hide a missing flush.
plug() {
    local image=$home/image-$1
    ! has_device "$1" || image=$home/device-$1/image
    drive "$1" plug && mount -o loop,commit=600,noinit_itable "$image" "$home/disk-$1"
}

cut_power() {
    drive "$1" cut
    act "$1" freeze
    "$BLACKBOX" unplug --mount "$home/disk-$1"
    act "$1" kill
    until umount "$home/disk-$1" 2>/dev/null; do sleep 0.1; done
    plug "$1"
}

# route "0 1" "2 3" ACTION...: applies a routing action to all packets from the first replicas to the second.
route() {
    for from in $1; do for to in $2; do
        echo "rule add from 10.0.$from.2 to 10.0.$to.2 iif to-$from priority ${priority:-9} ${*:3}"
    done; done | ip -batch -
}

both_ways() { route "$@" && { [ "$1" = "$2" ] || route "$2" "$1" "${@:3}"; }; }

# Repeatedly drops what three peers send to a replica. A primary then cannot commit, while backups that count acks
# can, which is when a stale read is most likely. Each drop is shorter than the timeout, so the primary stays.
muffle() {
    for _ in $(seq $(($3 * 3))); do route "$2" "$1" blackhole && sleep 0.07 && ip rule flush priority 9 && sleep 0.25 || return; done
}

# detour DEVICE TABLE: creates a TUN device, and a routing table that sends everything into it.
detour() {
    ip tuntap add name "$1" mode tun && ip link set "$1" mtu 9000 txqueuelen 10000 up && ip route add default dev "$1" table "$2"
}

choke() { tc qdisc add dev "to-$1" root tbf rate 8mbit burst 64k latency 100ms; }
unchoke() { tc qdisc del dev "to-$1" root; }

# A directory with nothing mounted on it belongs to the machine's own file system, which must never be frozen.
is_plugged() { mountpoint -q "$home/disk-$1" || { echo "error: disk $1 is not mounted" && false; }; }
stall() { hang "$1" && sleep "$2" && unhang "$1"; }
hang() { is_plugged "$1" && fsfreeze --freeze "$home/disk-$1"; }
unhang() { fsfreeze --unfreeze "$home/disk-$1"; }
crawl() { for _ in $(seq $(($2 * 8))); do stall "$1" 0.1; done; }

# set_clock REPLICA SECONDS: makes a replica's clock wrong by that much, until it is set again.
set_clock() { printf '%+d\n' "$2" >"$home/clock-$1.new" && mv "$home/clock-$1"{.new,} && tell "$1" clock "$2"; }
skew() { set_clock "$1" $(($(shuf -n 1 -i 0-$((2 * $2))) - $2)); }

# Sets two clocks wrong. Usually both get the same error, which is the hardest to tell from the right time.
mislead() {
    local errors=(1 2 3 5 20 300 3600 3600) sign=$((RANDOM % 2 * 2 - 1))
    local error=$((sign * errors[RANDOM % 8]))
    set_clock "$1" $error
    ((RANDOM % 4)) || error=$(((RANDOM % 2 * 2 - 1) * errors[RANDOM % 8]))
    set_clock "$2" $error
    echo "clocks:" $(cat "$home"/clock-?)
}

# Cuts the power of all six, and restarts four long before the other two, whose clocks they have then never heard.
strand() {
    local four=$(all_but "$1")
    each "$four" tell struck
    each "$all" cut_power && sleep "$2" && each "$four" act start && each "$four" tell spared &&
        sleep $(($2 * 3)) && each "$1" act start
}

# Each store has an image of its own, so that it can be made to hang.
build_store() {
    truncate -s "${STORE_DISK:-${DISK:-4G}}" "$home/image-$1" && mkfs.ext4 -q -m 0 -i 4096 "$home/image-$1" && mkdir "$home/disk-$1" && plug "$1" &&
        mkdir "$home/disk-$1/store"
}

# Hides a store behind an empty directory that cannot be written, as if its mount had gone.
unmount() { mount -t tmpfs -o ro none "$home/disk-$1/store" && sleep "$2" && umount --lazy "$home/disk-$1/store"; }

# Injects faults into the stores. Only one of them, always the same, loses data. They excuse no pause in writes.
harm_stores() {
    local kinds=("$@") reaches=(a b "a b") kind who time
    RANDOM=$((seed + 2))
    while (($# > 0 && SECONDS < end - 10)); do
        kind=${kinds[RANDOM % $#]} who=${reaches[RANDOM % 3]} time=$((1 + RANDOM % 12))
        [[ ! $kind =~ empty|rot ]] || who=$lossy_store
        echo "$(date -u +%T.%3N) fault: $kind of store $who, $time s"
        [[ $who != *$sound_store* ]] || each "$all" tell offline
        [[ $kind =~ empty|rot ]] && touch "$home/spoiled" || tell 0 unanswered
        case $kind in
        hang) each "$who" stall "$time" ;;
        unmount) each "$who" unmount "$time" ;;
        empty) find "$home/disk-$who/store" -type f -delete 2>/dev/null || true ;;
        rot) "$BLACKBOX" damage --data "$home/disk-$who/store" --sectors 20 >/dev/null || true ;;
        *) false ;;
        esac || echo "error: that fault could not be made" | tee -a "$home/errors"
        [[ $kind =~ empty|rot ]] || tell 0 answered
        [[ $who != *$sound_store* ]] || each "$all" tell online
        sleep $((5 + RANDOM % 15))
    done
}

# Prints the command that each waiting replica's status names.
awaited() { "${promptly[@]}" "$MENDLOG" status --addresses "$addresses" --deadline 500ms --json 2>/dev/null | sed -n 's/.*"command":"mendlog \([^"]*\)".*/\1/p' | tr -d "'"; }

decide() { echo "$(date -u +%T.%3N) operator: $*" && "${promptly[@]}" "$MENDLOG" "$@" --addresses "$addresses" --deadline 2s >/dev/null; }

# The operator, who drops the anchor that has lost data if a start waits for it. No other wait is ended, or excused.
attend() {
    local step
    while sleep 0.5 && ((SECONDS < end + 20)); do
        [ -e "$home/spoiled" ] && [ ! -e "$home/blind" ] && step=$(awaited | grep -E "^anchor drop .*(disk-|//)$lossy_store[/?]" | sed -n 1p) || continue
        tell 0 unanswered
        decide $step 2>/dev/null
        tell 0 answered
    done
}

# All six lose power, and start twice while a store is hidden. They must serve nothing until the operator drops it as an anchor.
blind() {
    local store=$home/disk-$lossy_store/store step
    touch "$home/blind" && each "$all" tell struck && each "$all" cut_power && mount -t tmpfs -o ro none "$store" || return
    tell 0 unanswered && each "$all" tell barred
    each "$all" act start && sleep 4 && each "$all" act kill && each "$all" act start && sleep 4
    for _ in {1..40}; do step=$(awaited | grep -E "^anchor drop .*(disk-|//)$lossy_store[/?]" | sed -n 1p) && break || sleep 0.5; done
    each "$all" tell admitted && tell 0 answered && each "$all" tell spared
    [ -n "$step" ] && decide $step && sleep 12
    umount --lazy "$store" && rm "$home/blind" && [ -n "$step" ]
}

# Starts the replicas that a restore has superseded. The first time, no client can reach them, and each must learn of
# the restore and stop. The second time they have the clients and no archive, and must still acknowledge nothing.
revive() {
    local directory=lost
    port=7401 MAY_EXIT="1 2" each "$all" act start
    judge stopped each "$all" act await-exit 30 || touch "$home/errors"
    each "$all" act kill
    each "a b" unmount 8 &
    sleep 0.5
    MAY_EXIT="1 2" each "$all" act start
    sleep 6
    each "$all" act kill
    wait $!
}

pay_aside() { "$MENDLOG" pay --from 9030009 --to 9040009 --amount 1 --addresses "$addresses" --deadline 60s "$@" 2>&1; }

# mark FLAGS: marks senders as reconciled with the present incarnation. None of the lab's senders replaces a failure.
mark() {
    "$MENDLOG" limits show --addresses "$addresses" --deadline 60s >/dev/null
    local incarnation=$("$MENDLOG" status --addresses "$addresses" 2>/dev/null | awk '$1 == "incarnation:" { print $2 }')
    "$MENDLOG" limits set --reconciled "$incarnation" --addresses "$addresses" --deadline 60s "$@" >/dev/null
}

# meets_fence ID: pays under an ID from before the opening. It may be a queued retry, so it is fenced until it names the
# incarnation, and is then paid. A new version 7 ID needs nothing more.
meets_fence() {
    local id=$1 said account
    for account in 9030009 9040009; do
        "$MENDLOG" account create $account --bank ${account::3} --currency XTS --overdraft-limit 1000 --addresses "$addresses" --deadline 60s
    done >/dev/null 2>&1
    mark --bank 903 || return
    said=$(pay_aside --id "$id")
    [[ $said =~ "nothing ran: the ledger is in incarnation "([0-9]+) ]] && said=$(pay_aside --id "$id" --incarnation "${BASH_REMATCH[1]}") &&
        [[ $said = paid* ]] && said=$(pay_aside) || { echo "$said" && false; }
}

# restore "0 2 5" [COMMAND]: cuts the power of all six, and restores the ledger from the archive and those replicas'
# disks. It runs the command before it starts the new cluster.
restore() {
    local replica token salvage=() old_id=$("$MENDLOG" new-id)
    [ -z "$standbys" ] || judge keys verify_with_extended_keys || touch "$home/errors"
    each "$all" cut_power
    for replica in $all; do mv "$home/disk-$replica"/{data,lost}; done
    for replica in $1; do salvage+=("$home/disk-$replica/lost"); done
    restore_one() {
        "$MENDLOG" restore --replica "$1" --replicas 6 --data "$home/disk-$1/data" --salvage "${salvage[@]}" \
            ${TLS:+--founding-file "$home/certs/replica-$1.founding"} "${@:2}" </dev/null
    }
    token=$(restore_one 0 2>&1 | tee -a "$home/restores" | awk '/^TOKEN/ { print $2 }')
    { restore_one 0 --confirm "$token" --gone 0,1,2,3,4,5 && each "1 2 3 4 5" restore_one --confirm "$token"; } >>"$home/restores" 2>&1 &&
        ${2:-true} && rm -rf "$home"/disk-?/lost && seat_founders && each "0 1 2 3 4 5" act start && sleep 1 &&
        mark --marked-since 0 && "$MENDLOG" open --addresses "$addresses" --deadline 60s && open_membership && each "$standbys" tell behind || return
    (sleep 3 && judge fenced meets_fence "$old_id" || touch "$home/errors") &
    work+=($!)
}

primary() {
    "$MENDLOG" status --addresses "$addresses" --deadline 300ms --json 2>/dev/null |
        awk '/"status":[^[]*ROLE_PRIMARY/ { print NR - 1; exit }'
}

# Gives the cluster time to become whole, so that a fault which uses all its margin does not add to an earlier one.
await_spare() { "$MENDLOG" status --addresses "$addresses" --wait 30s >/dev/null 2>&1 || true; }

install() { ln -sf "$(realpath "$2")" "$home/mendlog-$1"; }

# roll "0 1" BINARY: restarts each of those replicas with that binary in turn.
roll() {
    local replica
    for replica in $1; do
        await_spare
        echo "$(date -u +%T.%3N) replica $replica: $("$2" --version)"
        tell "$replica" struck && act "$replica" stop && install "$replica" "$2" && act "$replica" start && tell "$replica" spared || return
        end=$((SECONDS + ${MIXED_SECONDS:-0})) at_random $((seed + 3 + replica)) power kill freeze $network_faults
    done
    await_spare
}

# blackout BINARY: cuts the power of all six, and starts them on that binary. They must serve with no other step.
blackout() {
    echo "$(date -u +%T.%3N) power cut, and then $("$1" --version)"
    each "$all" tell struck && each "$all" cut_power && each "$all" install "$1" && each "$all" act start && each "$all" tell spared &&
        "$MENDLOG" status --addresses "$addresses" --wait 60s >"$home/status" 2>&1 || { cat "$home/status" && false; }
}

raise() { "$MENDLOG" level raise --addresses "$addresses" "$@" "$("$MENDLOG" status --addresses "$addresses" --json | grep -om 1 '"offeredLevel":[0-9]*' | cut -d: -f2)"; }

# Cuts the power at each stage of an upgrade, with a rollback after each of the first two.
upgrade_with_cuts() {
    roll "0 1 2" "$MENDLOG" && blackout "$PREVIOUS" &&
        roll "$all" "$MENDLOG" && blackout "$MENDLOG" && blackout "$PREVIOUS" &&
        roll "3 4 5" "$MENDLOG" && blackout "$MENDLOG" || return
    # One disk hangs, so the raise is committed without it. In odd runs three do, so the raise is logged and not committed.
    local hung=$(backups $((1 + seed % 2 * 2)))
    each "$all" tell struck && each "$hung" hang || return
    raise --deadline 500ms >/dev/null 2>&1
    each "$all" act freeze && each "$hung" unhang && each "$all" tell spared
    blackout "$MENDLOG" || return
    raise && await_spare && blackout "$MENDLOG"
}

# Restarts each replica with the new binary in turn, and raises the level.
upgrade() {
    local addresses=$(cut -d, -f1-6 <<<"$addresses") all="0 1 2 3 4 5" machines=6
    if [ -n "${CUTS:-}" ]; then upgrade_with_cuts; else roll "$all" "$MENDLOG" && raise; fi
}

# Waits until the other faults are over and every disk is sound, as a restore that must lose nothing needs.
mend() {
    wait "$network_job"
    await_spare
    "$MENDLOG" scrub --addresses "$addresses" >/dev/null || "$MENDLOG" scrub --addresses "$addresses"
}

# backups COUNT: prints that many replicas, at random, but not the primary.
backups() { shuf -n "$1" -e $(all_but "$(primary)") | xargs; }

metrics() {
    local as_operator=(${TLS:+--cacert "$MENDLOG_TLS_CA" --cert "$MENDLOG_TLS_CERT" --key "$MENDLOG_TLS_KEY"})
    curl -s -m 2 --noproxy '*' "${as_operator[@]}" "http${TLS:+s}://10.0.$1.2:7400/metrics"
}

await_pruning() {
    until metrics "$1" | grep '^mendlog_pruned_position.* [1-9]' >/dev/null; do
        ((SECONDS < end)) && sleep 1 || return
    done
}

# Restarts a replica that has pruned history with empty, writable directories as its stores, as after a mistyped URL.
astray() {
    await_pruning "$1" || return
    tell "$1" struck && act "$1" kill
    MENDLOG_ARCHIVE=file://$home/astray/a,file://$home/astray/b act "$1" start
    sleep 15
    act "$1" kill && rm -rf "$home/astray" && act "$1" start && tell "$1" spared
}

# Copies the cluster and its archive, and soon stops it. The copy runs elsewhere, until it has a later view and has pruned
# more than the real cluster has written. Then all six restart, one of them on its disk from the copy.
fork() {
    local staging=$home/staging replica store
    mkdir "$staging" && each "$all" tell struck && each "$all" act freeze || return
    for replica in $all; do cp -a "$home/disk-$replica/data" "$staging/$replica"; done
    [ -z "${ARCHIVE:-}" ] || for store in a b; do cp -a "$home/disk-$store/store" "$staging/store-$store"; done
    each "$all" act thaw && sleep 2 && each "$all" act kill
    unshare --net --mount "$here/staging.sh" "$staging" && cp -a "$staging/$1" "$home/disk-$1/forked" && rm -rf "$staging" || return
    directory=forked MAY_EXIT=1 act "$1" start
    each "$(all_but "$1")" act start && each "$(all_but "$1")" tell spared
    sleep 15
    directory=forked act "$1" kill && rm -rf "$home/disk-$1/forked" && act "$1" start && tell "$1" spared
}

# mangle zeroed|misdirected: four replicas take payments alone, and stop. Two of them have their superblocks and the end
# of their logs damaged, and start with the two that missed the payments. The two intact disks come back later.
mangle() {
    local absent=$(backups 2) replica
    local victims=$(shuf -n 2 -e $(all_but "$absent") | xargs)
    each "$absent" tell struck && each "$absent" act kill && sleep 1
    for replica in $victims; do cp "$home/disk-$replica/data/superblock" "$home/superblock-$replica"; done
    sleep 2
    each "$(all_but "$absent")" tell struck && each "$(all_but "$absent")" act kill && each "$victims" tell lost
    for replica in $victims; do
        case $1 in
        zeroed) "$BLACKBOX" mangle --data "$home/disk-$replica/data" ;;
        misdirected) "$BLACKBOX" mangle --data "$home/disk-$replica/data" --misdirected-since "$home/superblock-$replica" ;;
        esac || return
    done
    echo "absent: $absent; damaged: $victims"
    each "$absent $victims" tell lacking
    [ "$1" != zeroed ] || each "$victims" tell emptied
    each "$absent $victims" act start && sleep 8
    each "$all" act start && each "$all" tell spared && sleep 5 && each "$victims" tell found
}

# burst SECONDS FLAG...: adds a heavy load for a time, so that much is in flight when a fault strikes.
burst() {
    timeout "$1" "$MENDLOG" bench --addresses "$addresses" --first-bank 910 --accounts 100 --clients 8 --threads 1 --duration 1h "${@:2}" >/dev/null 2>&1
    true
}

# Two disks are full, with their reserves untouched. The other four replicas take more than that, until their primary dies.
brim() {
    local full=$(backups 2) leader
    each "$full" tell full && each "$full" act nearly-fill $(((reserve_mib - 1) << 20)) || return
    burst 14 --rate 80000 --batch 100 &
    sleep 12
    leader=$(primary)
    leader=${leader:-$(all_but "$full" | cut -c1)}
    tell "$leader" struck && act "$leader" kill && sleep 15
    each "$full" act make-room && each "$full" tell roomy && act "$leader" start && tell "$leader" spared
}

# Three replicas are killed under load, and come back to disks that are completely full.
crowd() {
    local full=$(backups 3)
    burst 3 --batch 8000 &
    sleep 1 && each "$full" tell struck && each "$full" act kill && wait $!
    each "$full" tell full && each "$full" act fill && each "$full" act start && each "$full" tell spared && sleep 15
    each "$full" act make-room && each "$full" tell roomy
}

# Different clocks are wrong in turn, and never more than two at once. Two go fast, their replicas stop, and they are put
# right. Later a third goes fast.
relay() {
    local three=($(backups 3))
    local two=${three[*]:0:2}
    each "$all" set_clock 0 && sleep 3
    each "$two" set_clock 600 && sleep 3
    each "$two" tell struck && each "$two" act stop && each "$two" set_clock 0 && sleep 15
    set_clock "${three[2]}" 600 && sleep 5 && set_clock "${three[2]}" 0 && sleep 2
    each "$two" act start && each "$two" tell spared
}

# fault KIND REPLICAS SECONDS. The guarantees allow one old disk at a time, so the same replica gets every `old`
# fault. Another gets every `wipe`.
fault() {
    local kind=$1 who=$2 time=$3 others
    # A long fault lasts 14 to 24 s, so a cluster that only waited for its end would break the limit on a pause.
    case $kind in
    long-power) time=$((36 + 6 * time)) ;;
    long-kill) time=$((24 + 4 * time)) ;;
    long-*) time=$((12 + 2 * time)) ;;
    esac
    kind=${kind#long-}
    case $kind in
    wipe) who=$((seed % 6)) ;;
    old) who=$(((seed + 3) % 6)) ;;
    damage | restore | revive) who=$all ;;
    astray | fork) who=$(backups 1) ;;
    zeroed | misdirected | brim | crowd | relay | mend | blind) who=$all ;;
    mislead) who=$misled ;;
    shun | strand) who=$(shuf -n 2 -e $(all_but "$misled") | xargs) ;;
    esac
    local struck=$who
    # These last longer, and each says for itself whom it strikes and when.
    local staged='astray|fork|zeroed|misdirected|brim|crowd|relay|mend|blind'
    [[ ! $kind =~ skew|mislead|damage|fill|replace|lose|interrupt|lossy|narrow|distant|stutter|drag|yield|$staged ]] || struck=
    [[ ! $kind =~ $staged ]] || await_spare
    others=$(all_but "$who")
    others=${others:-$all}
    echo "$(date -u +%T.%3N) fault: $kind of $who, $time s"
    each "$struck" tell struck
    case $kind in
    power) each "$who" cut_power && sleep $((time / 3)) && each "$who" act start ;;
    kill) each "$who" act kill && sleep $((time / 2)) && each "$who" act start ;;
    freeze) each "$who" act freeze && sleep "$time" && each "$who" act thaw ;;
    isolate) both_ways "$who" "$others" blackhole && sleep "$time" ;;
    shun) both_ways "$who" "$others" blackhole && sleep $((time * 3)) ;;
    deafen) route "$others" "$who" blackhole && sleep "$time" ;;
    mute) route "$who" "$others" blackhole && sleep "$time" ;;
    link) each "${others:0:3}" tell severed && route "$who" "${others:0:3}" blackhole && sleep "$time" && each "${others:0:3}" tell joined ;;
    muffle) muffle "$who" "$(shuf -n 3 -e $others)" "$time" ;;
    blur) both_ways "$who" "$others" table 9 && sleep "$time" ;;
    choke) each "$who" choke && sleep "$time" && each "$who" unchoke ;;
    stall | crawl) each "$who" "$kind" "$time" ;;
    skew) each "$who" skew $((time * 5)) ;;
    mislead) mislead $who ;;
    strand) strand "$who" "$time" ;;
    lossy | narrow | distant | stutter) hamper "$kind" "$who" $((time * 3)) ;;
    read-errors | write-errors | flush-errors | drag) fail_disks "$kind" "$who" "$time" ;;
    restore) restore "$(shuf -n 3 -e $(all_but "$standbys"))" ;;
    revive) restore "$(shuf -n 3 -e $(all_but "$standbys"))" revive ;;
    yield) decide hand-over 2>/dev/null || true ;;
    astray | fork) "$kind" "$who" ;;
    replace | lose | interrupt) ((SECONDS > end - 30)) || change_members "$kind" "$who" "$time" ;;
    zeroed | misdirected) mangle "$kind" && await_spare ;;
    brim | crowd | relay | mend | blind) "$kind" ;;
    fill) each "$who" tell full && each "$who" act fill && sleep "$time" && each "$who" act make-room && each "$who" tell roomy ;;
    wipe) act "$who" wipe && act "$who" start ;;
    old) act "$who" copy && sleep "$time" && act "$who" put-back && act "$who" start ;;
    damage) each "$who" act damage 20 ;;
    *) false ;;
    esac || echo "error: that fault could not be made" | tee -a "$home/errors"
    case $kind in isolate | shun | deafen | mute | link | blur) ip rule flush priority 9 ;; wipe | old) tell "$who" behind ;; esac
    each "$struck" tell spared
    echo "$(date -u +%T.%3N) over: $kind of $who"
}

# target KIND ONE: the primary (0 and 1), one replica (2), a site (3), three replicas (4) or all (5).
target() {
    local leader=$(primary)
    local targets=("${leader:-$2}" "${leader:-$2}" "$2" "$(($2 / 2 * 2)) $(($2 / 2 * 2 + 1))" "$2 $((($2 + 2) % machines)) $((($2 + 3) % machines))" "$all")
    echo "${targets[$1]}"
}

# at_random SEED FAULT...
at_random() {
    local kinds=("${@:2}") reach one
    RANDOM=$1
    while (($# > 1 && SECONDS < end)); do
        reach=$((RANDOM % 6)) one=$((RANDOM % machines))
        fault "${kinds[RANDOM % ${#kinds[@]}]}" "$(target $reach $one)" $((1 + RANDOM % 6))
        sleep "$((RANDOM % 5)).$((RANDOM % 10))"
    done
}

# Injects each fault alone: on the primary, then on a site, then on all six.
in_turn() {
    for kind in "$@"; do for reach in 0 3 5; do
        ((SECONDS < end)) || { echo "error: DURATION is too short for them all" | tee -a "$home/errors" && return; }
        fault "$kind" "$(target $reach $((RANDOM % 6)))" $((reach == 5 ? 6 : 3))
        sleep 2
    done; done
}

# Injects each of these faults once, in order. Each strikes the primary, unless it names a machine, as in kill:1.
once_each() {
    for kind in "$@"; do
        if [[ $kind = *:* ]]; then fault "${kind%:*}" "${kind#*:}" 3; else fault "$kind" "$(target 0 0)" 3; fi
        ((SECONDS < end + 10)) || { echo "error: DURATION or LAST_SECONDS is too short for them all" | tee -a "$home/errors" && return; }
        sleep 2
    done
}

# traffic NAME COMMAND...: runs one of the programs in traffic/ for as long as the load lasts.
traffic() {
    MENDLOG_ADDRESSES=$addresses timeout $((seconds + 60)) "${@:2}" $((seconds - 5)) >"$home/reports-$1" ||
        echo "error: the traffic of the $1 client ended with $?" | tee -a "$home/errors"
}

# Fills the new ledger with another system's history, while some or all of its machines lose power.
load_history() {
    MENDLOG_ADDRESSES=$addresses python3 "$here/traffic/loading.py" "$LOAD" "$home" >"$home/reports-loading" &
    local loader=$!
    while kill -0 $loader 2>/dev/null; do
        sleep $((1 + RANDOM % 4))
        [ ! -e "$home/loading" ] || { fault power "$(target $((RANDOM % 6)) $((RANDOM % 6)))" 1 && await_spare; }
    done
    wait $loader && await_spare
}

# Waits for the replicas to repair the store that has lost data, which their closing scrubs have looked at.
await_repair() {
    for _ in {1..30}; do
        MENDLOG_ARCHIVE=file://$home/disk-$lossy_store/store "$MENDLOG" archive verify >"$home/lossy-store" 2>&1 &&
            echo "held    repaired" && return
        sleep 2
    done
    tail -5 "$home/lossy-store" && echo "BROKEN  repaired" && false
}

# judge NAME COMMAND...: prints a verdict like those of `blackbox check`.
judge() { "${@:2}" && echo "held    $1" || { echo "BROKEN  $1" && false; }; }

replay_archive() { MENDLOG_ARCHIVE=file://$home/disk-$sound_store/store "$MENDLOG" archive verify --replay --scratch "$home" 2>&1 | tail -3; }

clean_up() {
    kill $(jobs -p) 2>/dev/null
    for disk in "$home"/disk-?; do mountpoint -q "$disk" && fsfreeze --unfreeze "$disk" 2>/dev/null; done
    each "$all" act kill
    umount "$home"/disk-? "$home"/net-?
    stop_devices
    rm -rf "$home"/image-? "$home"/notes-?/old-copy "$home/staging"
    [ -n "${held:-}" ] && rm -rf "$home" && echo "all held" || echo "FAILED: see $home"
}

trap clean_up EXIT
echo "seed $seed" && RANDOM=$seed
ip link set lo up && echo 1 >/proc/sys/net/ipv4/ip_forward
echo 0 | tee /proc/sys/net/ipv4/conf/{all,default}/rp_filter >/dev/null
detour fog 9 && detour miles 20 || exit 2
"${promptly[@]}" "$BLACKBOX" blur --device fog &
for replica in $all; do build "$replica" || exit 2; done
STORE_DISK=64M build_store p || exit 2
"$BLACKBOX" probe --file "$home/disk-p/probe" &
if [ -n "${APART:-}" ]; then
    mkfifo "$home/links"
    "${promptly[@]}" "$BLACKBOX" distance --device miles --round-trip "$APART" <>"$home/links" &
    priority=20 both_ways "0 1" "2 3 4 5" table 20 && priority=20 both_ways "2 3" "4 5" table 20 || exit 2
    [ -z "$standbys" ] || priority=20 both_ways "$standbys" "2 3 4 5" table 20 || exit 2
fi
if [ -n "${ARCHIVE:-}" ]; then
    stores=(a b) && lossy_store=${stores[seed % 2]} sound_store=${stores[1 - seed % 2]}
    each "a b" build_store || exit 2
    export MENDLOG_ARCHIVE=file://$home/disk-a/store,file://$home/disk-b/store
    if [ -n "${STORE_DELAY:-}" ]; then
        "${promptly[@]}" "$BLACKBOX" store --data "$home/disk-a/store" --listen 10.0.0.1:9001 --delay "$STORE_DELAY" &
        "${promptly[@]}" "$BLACKBOX" store --data "$home/disk-b/store" --listen 10.0.0.1:9002 --delay "$STORE_DELAY" &
        export MENDLOG_ARCHIVE=s3://a?endpoint=http://10.0.0.1:9001,s3://b?endpoint=http://10.0.0.1:9002 AWS_ALLOW_HTTP=true AWS_ACCESS_KEY_ID=any AWS_SECRET_ACCESS_KEY=any
    fi
    export MENDLOG_KEEP=${KEEP:-0s} MENDLOG_GEOMETRY=${GEOMETRY:-tiny} MENDLOG_ID_WINDOW=10s,1000
fi
as_banks=()
if [ -n "${TLS:-}" ]; then
    "$MENDLOG" certs --dir "$home/certs" --cluster blackbox --replicas 6 --hosts "${addresses//:7400/}" --banks 1-5 >/dev/null &&
        "$MENDLOG" certs --dir "$home/certs" --cluster blackbox --issue auditor,monitor,bank-1-readonly >/dev/null || exit 2
    export MENDLOG_TLS_CA=$home/certs/ca.pem MENDLOG_TLS_CERT=$home/certs/operator.pem MENDLOG_TLS_KEY=$home/certs/operator.key
    as_banks=(--bank-certs "$home/certs" ${ROLES:+--roles})
fi
each "0 1 2 3 4 5" act found 6 && sync -f "$home"/disk-? || exit 2
each "$standbys" tell unseated
if [ -n "${PREVIOUS:-}" ]; then each "$standbys" tell struck; else open_membership || exit 2; fi
[ -z "${LOAD:-}" ] || load_history || exit 1

# The checker's controls would hit the banks of `mendlog bench`, unless it is given others.
[[ $singles = 0 || ${BENCH:-} = *--first-bank* ]] && controls=true || controls=false
"${promptly[@]}" "$BLACKBOX" record --addresses "$addresses" --record "$home/record" --duration "${seconds}s" --rate "$rate" \
    --clients 900 --accounts "${ACCOUNTS:-5000}" --settle-timeout "${SETTLE_TIMEOUT:-120}s" --controls=$controls \
    --abandon="${ABANDON:-1}" "${as_banks[@]}" &
work=($!) end=$((SECONDS + seconds - 10))
if [ "$singles" != 0 ]; then
    timeout $((seconds + 90)) "$MENDLOG" bench --addresses "$addresses" --rate "$singles" --clients 900 ${BENCH:---holds 0.3} \
        --duration $((seconds - 3))s --deadline 40s || echo "error: bench ended with $?" | tee -a "$home/errors" &
    work+=($!)
fi
for client in ${CLIENTS:-}; do
    case $client in
    command) traffic command python3 "$here/traffic/commands.py" & ;;
    python) traffic python "${PYTHON:-$here/../../target/python/bin/python}" "$here/traffic/library.py" & ;;
    java)
        built=${JAVA_BUILD:-$here/../../clients/java/target}
        traffic java java -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -cp "$built/classes:$(cat "$built/classpath")" "$here/traffic/Library.java" &
        ;;
    *) echo "error: no such client: $client" >&2 && exit 2 ;;
    esac
    work+=($!)
done
sleep 3
[ -z "${PREVIOUS:-}" ] || { upgrade && open_membership && each "$standbys" tell behind && each "$standbys" tell spared; } ||
    echo "error: the upgrade failed" | tee -a "$home/errors"
for exporter in ${EXPORTS:+follow_exports export_cycles}; do
    $exporter &
    work+=($!)
done
random_end=$((end - ${LAST_SECONDS:-20} * $(wc -w <<<"${LAST:-}")))
[[ ${LAST:-} = *mend* ]] && others_end=$random_end || others_end=$end
end=$others_end harm_stores $store_faults &
work+=($!)
attend &
if [ -n "${IN_TURN:-}" ]; then
    in_turn $machine_faults $network_faults
else
    end=$others_end at_random $((seed + 1)) $network_faults &
    network_job=$!
    work+=($!)
    once_each $first_faults
    end=$random_end at_random "$seed" $machine_faults
    once_each ${LAST:-}
fi
wait "${work[@]}"
reports=${CLIENTS:-}${LOAD:-}
[ -z "$reports" ] || cat "$home"/reports-* >"$home/reports"
[ -z "${EXPORTS:-}" ] || finish_exports
[ -z "${STATEMENT_INDEX:-}" ] || for replica in $all; do metrics "$replica" | grep ^mendlog_statement_index_entries; done
"$BLACKBOX" check --addresses "$addresses" --record "$home/record" --log "$home/log" --faults "$home/faults" --clock-slack 50ms ${skewed:-} \
    ${PREVIOUS:+--upgrade --releases "$RELEASES"} ${reports:+--reports "$home/reports"} ${EXPORTS:+--exports "$home/exports"} || failed=1
[[ ! $store_faults =~ empty|rot ]] || await_repair || failed=1
[ -z "$standbys" ] || judge keys verify_with_extended_keys || failed=1
judge verified each "$all" act finish || failed=1
[ -z "${ARCHIVE:-}" ] || judge archived replay_archive || failed=1
[ -z "${failed:-}" ] && [ ! -e "$home/errors" ] && held=1
