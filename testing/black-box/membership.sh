# The standbys and replacements of lab.sh, which reads this file. The lab's numbers are those of machines. A machine
# whose member has been removed is erased, and comes back as a new member.

member_on() { cat "$home/member-$1"; }

peer_address() { echo "10.0.$1.2:$((7500 + $(member_on "$1")))"; }

# insist COMMAND...: runs a command of mendlog until it succeeds, as an operator would while other faults come and go.
insist() {
    local give_up=$((SECONDS + 90))
    until "$MENDLOG" "$@" --addresses "$addresses" --deadline 3s >"$home/answer" 2>"$home/refusal"; do
        echo "$(date -u +%T.%3N) operator: $* ended with: $(grep -m 1 ^error "$home/refusal")"
        ((SECONDS < give_up)) && sleep 1 || return
    done
    echo "$(date -u +%T.%3N) operator: $*"
}

# enlist MACHINE: starts the next member there, as a standby with an empty disk.
enlist() {
    echo $((next_member++)) >"$home/member-$1"
    local member=$(member_on "$1")
    rm -f "$home/certs/replica-$member".*
    [ -z "${TLS:-}" ] || "$MENDLOG" certs --dir "$home/certs" --cluster blackbox --issue "replica-$member" --hosts "10.0.$1.2" >/dev/null || return
    insist member add "$member" "$(peer_address "$1")" && insist member list &&
        sed -n 's/^--peers //p' "$home/answer" >"$home/peers-$1" && act "$1" start
}

# Starts the standbys, and saves the keys and a receipt that a bank would have from before any change.
open_membership() {
    local machine
    [ -n "$standbys" ] || return 0
    for machine in $standbys; do enlist "$machine" || return; done
    await_spare
    rm -rf "$home/proofs" "$home/first-receipt" && mkdir "$home/proofs" && insist receipt keys && cp "$home/answer" "$home/keys" &&
        cp "$home/keys" "$home/first-keys" && insist position-at 2200-01-01 && cp "$home/answer" "$home/first-position" &&
        insist receipt get --position "$(cat "$home/first-position")" --keys "$home/keys" --output "$home/first-receipt"
}

# After a restore, the first six machines are the founders, and members are counted again.
seat_founders() {
    local machine
    for machine in $all; do echo "$machine" >"$home/member-$machine"; done
    standbys=$(all_but "0 1 2 3 4 5") next_member=6
    each "0 1 2 3 4 5" tell seated && each "$standbys" tell unseated
}

# seat "0 1" "6 7": gives the seats of the first machines to the second, and extends the bank's list of keys.
seat() {
    local leavers=($1) successors=($2) pairs=() proofs=() nth
    for nth in "${!leavers[@]}"; do
        pairs+=("$(member_on "${leavers[nth]}")=$(member_on "${successors[nth]}")")
        proofs+=("$home/proofs/member-$(member_on "${successors[nth]}").tlog-proof")
    done
    each "$1 $2" tell struck && each "$2" tell seated && each "$1" tell unseated
    standbys=$(all_but "$(all_but "$standbys $1") $2")
    insist member replace "${pairs[@]}" --proofs "$home/proofs" && each "$1 $2" tell spared &&
        "$MENDLOG" receipt add-keys "${proofs[@]}" --keys "$home/keys" --output "$home/keys" >/dev/null
}

# renew MACHINE: removes its retired member, which must exit, and starts a new standby there.
renew() {
    tell "$1" struck && touch "$home/notes-$1/removed" && insist member remove "$(member_on "$1")" || return
    judge removed act "$1" await-exit 40 || touch "$home/errors"
    act "$1" wipe && enlist "$1" && rm "$home/notes-$1/removed" && tell "$1" behind && tell "$1" spared
}

# change_members KIND MACHINES SECONDS: replaces those of the machines that have seats, as far as the standbys go. A
# retired member then comes back with a disk from before it was retired.
change_members() {
    local count=$(wc -w <<<"$standbys") machine
    local leavers=$(shuf -n "$count" -e $(all_but "$standbys $(all_but "$2")") | xargs)
    [[ $1 = replace && -n $leavers ]] || leavers=$(shuf -n "$count" -e $(all_but "$standbys") | xargs)
    local successors=$(shuf -n "$(wc -w <<<"$leavers")" -e $standbys | xargs)
    local others=$(shuf -n 2 -e $(all_but "$standbys $leavers") | xargs)
    echo "machines $successors take the seats of $leavers"
    case $1 in
    replace)
        each "$leavers" tell struck && each "$leavers" act copy && each "$leavers" tell spared && seat "$leavers" "$successors" && sleep "$3" &&
            each "$leavers" tell struck && each "$leavers" act put-back
        ;;
    lose)
        each "$leavers" tell struck && each "$leavers" cut_power && sleep 1 && seat "$leavers" "$successors" &&
            each "$others" tell struck && each "$others" cut_power && sleep 12 && each "$others" act start && each "$others" tell spared
        ;;
    interrupt)
        (sleep "0.$((RANDOM % 10))$((RANDOM % 10))" && fault power "$all" "$3") &
        seat "$leavers" "$successors" && wait $! && each "$leavers" tell struck && each "$leavers" act kill
        ;;
    esac || return
    each "$leavers" act start && each "$leavers" tell behind && each "$leavers" tell spared && sleep "$3"
    for machine in $leavers; do renew "$machine" || return; done
}

# The list that was extended only by proofs must verify a new receipt, and a tree that extends the first receipt's.
# It may refuse the first receipt itself only because all its signers have been replaced.
verify_with_extended_keys() {
    local said
    said=$("$MENDLOG" receipt verify-entry "$home/first-receipt" --keys "$home/keys" 2>&1) ||
        [[ $said = *"only retired keys"* ]] || { echo "$said" && return 1; }
    "$MENDLOG" receipt verify-entry "$home/first-receipt" --keys "$home/first-keys" >/dev/null &&
        "$MENDLOG" receipt get --addresses "$addresses" --position "$(cat "$home/first-position")" --keys "$home/keys" >/dev/null &&
        "$MENDLOG" receipt checkpoint --addresses "$addresses" --keys "$home/keys" --trusted "$home/first-receipt" >/dev/null
}
