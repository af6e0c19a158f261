#!/usr/bin/env bash
# upgrade.sh OLD NEW: upgrades six replicas under load from one mendlog binary to another, goes back, goes forward again,
# and raises the level. It fails if a guarantee breaks or writes pause for too long, and then keeps its files. See README.md.
set -euo pipefail
# With CUTS, each replica has a file system of its own, which only this script sees.
[[ -z ${CUTS:-} || -n ${HAS_OWN_MOUNTS:-} ]] || HAS_OWN_MOUNTS=1 exec unshare --mount "$0" "$@"
[[ -z ${CUTS:-} || -z ${FAULTS:-} ]] || { echo "error: give CUTS or FAULTS, and use lab.sh for both" >&2 && exit 2; }
here=$(cd "$(dirname "$0")" && pwd)
old=$(realpath "${1:?give the binary of the previous release}")
new=$(realpath "${2:?give the new binary}")
port=${PORT:-7700} rate=${RATE:-150000} seconds=${DURATION:-75} longest_pause_ms=${LONGEST_PAUSE_MS:-300}
# The checker makes and records this much of the load. `mendlog bench` makes the rest, and checks its own answers.
recorded_rate=$((rate / 2 < 10000 ? rate / 2 : 10000))
home=$(mktemp -d -t blackbox.XXXXXX)
export BLACKBOX=$home/blackbox MENDLOG_CLUSTER=blackbox RELEASES=$home/releases PREVIOUS=$old
go build -C "$here" -o "$BLACKBOX" .

# Member 6 is a standby.
all=(0 1 2 3 4 5 6)
host=${HOST:-127.0.0.1}
list() { seq -s, -f "$host:%g" "$1" $(($1 + 5)); }
export MENDLOG_ADDRESSES=$(list "$port") MENDLOG_PEERS=$(list $((port + 10)))
if [ -n "${ARCHIVE:-}" ]; then
    mkdir "$home"/store-{a,b}
    export MENDLOG_ARCHIVE=file://$home/store-a,file://$home/store-b MENDLOG_KEEP=0s MENDLOG_GEOMETRY=${GEOMETRY:-small} MENDLOG_ID_WINDOW=10s,1000
fi

as_banks=() security=(--insecure)
if [ -n "${TLS:-}" ]; then
    "$old" certs --dir "$home/certs" --cluster blackbox --replicas 6 --hosts "$host" --banks 1-5 >/dev/null
    "$old" certs --dir "$home/certs" --cluster blackbox --issue replica-6,operator-alice --hosts "$host" >/dev/null
    export MENDLOG_TLS_CA=$home/certs/ca.pem MENDLOG_TLS_CERT=$home/certs/operator.pem MENDLOG_TLS_KEY=$home/certs/operator.key
    as_banks=(--bank-certs "$home/certs") security=(--tls-cert "$home/certs/replica-0.pem" --tls-key "$home/certs/replica-0.key")
fi

say() { echo "$(date -u +%T.%3N) $*"; }
fail() { echo "error: $*" >&2 && exit 1; }

# install REPLICA BINARY: the replica runs that binary from its next start.
install() { ln -sf "$2" "$home/mendlog-$1"; }

# act REPLICA ACTION...: runs that action of replica.sh.
act() {
    (($1 < 6)) || local -x MENDLOG_PEER_ADDRESS=$host:$((port + 16)) STOPS=
    MENDLOG=$home/mendlog-$1 NOTES=$home/notes-$1 MENDLOG_DATA=$home/disk-$1/data MENDLOG_REPLICA=$1 \
        MENDLOG_TLS_CERT=$home/certs/replica-$1.pem MENDLOG_TLS_KEY=$home/certs/replica-$1.key MENDLOG_LISTEN=$host:$((port + $1)) "$here/replica.sh" "${@:2}"
}

# Waits until the cluster can spare a replica, as docs/operations.md tells an operator to.
await_spare() { "$new" status --addresses "$MENDLOG_ADDRESSES,$host:$((port + 6))" --wait 60s >"$home/status" || { cat "$home/status" && false; }; }

# Prints the highest value of a numeric field in the replicas' statuses.
highest() { "$new" status --json | grep -o "\"$1\":[0-9]*" | cut -d: -f2 | sort -n | tail -1; }

# Prints the number of the replica that was the primary when `await_spare` last returned.
primary() { awk '$3 == "primary" { print $2; exit }' "$home/status"; }

# Kills the primary, and damages the disk of a replica that keeps running.
inject_faults() {
    local victim=$(primary)
    say "kill $victim, and damage $(((victim + 3) % 6))"
    act "$victim" kill
    act $(((victim + 3) % 6)) damage 20
    sleep 1
    act "$victim" start
}

plug() { mount -o loop,commit=600,noinit_itable "$home/image-$1" "$home/disk-$1"; }

# tell CHANGE REPLICA...: with CUTS, appends a line about each of those voters to the file for `blackbox check --faults`.
tell() {
    local voter
    for voter in "${@:2}"; do [[ -z ${CUTS:-} || $voter = 6 ]] || echo "$(date +%s%N) $1 $voter" >>"$STOPS"; done
}

# With CUTS, cuts the power of all replicas, which lose what they have not flushed, and starts each on the binary that it ran.
blackout() {
    [ -n "${CUTS:-}" ] || return 0
    local member
    say "power cut"
    tell struck "${all[@]}"
    for member in "${all[@]}"; do act "$member" freeze; done
    for member in "${all[@]}"; do
        "$BLACKBOX" unplug --mount "$home/disk-$member"
        act "$member" kill
        until umount "$home/disk-$member" 2>/dev/null; do sleep 0.1; done
        plug "$member"
    done
    for member in "${all[@]}"; do act "$member" start; done
    tell spared "${all[@]}"
    await_spare
}

# roll BINARY: restarts every replica with that binary, one at a time.
roll() {
    for replica in "${all[@]}"; do
        await_spare
        [ "$replica" != 3 ] || blackout
        if [ -n "${FAULTS:-}" ] && [ "$replica" = 3 ]; then
            inject_faults
            await_spare
        fi
        say "replica $replica: $("$1" --version)"
        install "$replica" "$1"
        tell struck "$replica"
        act "$replica" stop
        # Each release must also rebuild from the checkpoints of the other.
        [[ -z ${FAULTS:-} || $replica != 1 ]] || act "$replica" wipe
        act "$replica" start
        tell spared "$replica"
    done
    await_spare
    rounds=$((rounds + 1))
}

# The old binary must refuse a stopped replica's directory, say why, and change nothing in it.
expect_refusal() {
    tell struck 0
    act 0 stop
    local listing=(find "$home/disk-0/data" -printf '%p %s %T@\n') before refusal
    before=$("${listing[@]}")
    refusal=$(timeout 10 "$old" start "${security[@]}" --data "$home/disk-0/data" --replica 0 --listen "$host:$port" 2>&1) || true
    say "the old binary says: $refusal"
    [[ $refusal == *"needs a mendlog that offers level"* ]] || fail "the old binary did not refuse to start"
    [ "$before" = "$("${listing[@]}")" ] || fail "the old binary changed the directory"
    echo "held    refused"
    act 0 start
    tell spared 0
    await_spare
}

as_alice() { MENDLOG_TLS_CERT=$home/certs/operator-alice.pem MENDLOG_TLS_KEY=$home/certs/operator-alice.key "$@"; }

clean_up() {
    kill $(jobs -p) 2>/dev/null || true
    for replica in "${all[@]}"; do act "$replica" kill; done
    [ -z "${CUTS:-}" ] || umount "$home"/disk-?
    echo "FAILED: see $home"
}

trap clean_up EXIT
with_cuts=() bench_flags=()
[ -z "${CUTS:-}" ] || { export STOPS=$home/faults MENDLOG_RESERVE=512MiB && with_cuts=(--faults "$STOPS") bench_flags=(--deadline 60s); }
for replica in "${all[@]}"; do
    install "$replica" "$old"
    mkdir "$home/disk-$replica"
    [ -z "${CUTS:-}" ] || { truncate -s "${DISK:-4G}" "$home/image-$replica" && mkfs.ext4 -q -m 0 -b 4096 "$home/image-$replica" && plug "$replica"; }
done
for replica in {0..5}; do act "$replica" found 6; done
"$old" status --wait 60s >/dev/null
# A checkpoint with both members and a proposal is one that a rollback has failed to load before.
"$old" member add 6 "$host:$((port + 16))" >/dev/null
act 6 start
[ -z "${TLS:-}" ] || as_alice "$old" limits set --default --open-holds 7 --propose >/dev/null
await_spare
# It prints each stall of the machine itself, which a pause that is too long can then be compared with.
"$BLACKBOX" probe --file "$home/probe" &
probe=$!
end=$((SECONDS + seconds))
"$BLACKBOX" record --addresses "$MENDLOG_ADDRESSES" --record "$home/record" --duration "${seconds}s" \
    --rate "$recorded_rate" --clients 900 --abandon=false "${as_banks[@]}" &
recorder=$!
"$new" bench --rate $((rate - recorded_rate)) --clients 900 --first-bank 910 --holds 0.3 --duration $((seconds - 3))s "${bench_flags[@]}" >"$home/bench" 2>&1 &
bench=$!
# `mendlog bench` needs every replica until it has connected, which it has once it sends a transfer.
{ timeout 60 "$new" log --bank 910 --follow --json || true; } 2>/dev/null | grep -qm 1 '"transfer"' || fail "mendlog bench has not begun"
sleep 2

rounds=0
roll "$new"
blackout
roll "$old"
roll "$new"
# An error in an expansion ends a function without ending the script.
((rounds == 3)) || fail "a round of restarts was cut short"
level=$(highest offeredLevel)
(($(highest level) < level)) || fail "the new binary offers no higher level"
raised=$("$new" level raise "$level") || { echo "BROKEN  levels" && fail "the raise failed, although every replica offered the level"; }
say "$raised"
blackout
await_spare
expect_refusal
[ "$(highest level)" = "$level" ] || fail "the level was not raised"
[[ -z ${TLS:-} || $("$new" approval list) = *alice* ]] || fail "the proposal is no longer open"
((SECONDS < end - 3)) || fail "the load ended before the upgrade did; give a longer DURATION"

wait $bench && echo "held    bench" || { echo "BROKEN  bench" && failure="mendlog bench failed"; }
cat "$home/bench"
wait $recorder
"$BLACKBOX" check --upgrade "${with_cuts[@]}" --releases "$RELEASES" --addresses "$MENDLOG_ADDRESSES" --record "$home/record" --log "$home/log" | tee "$home/verdict" || failure="a guarantee broke"
for replica in "${all[@]}"; do act "$replica" finish; done

grep -q "^held" "$home/verdict" || fail "the checker gave no verdict"
# The checker reports only pauses of over 100 ms.
pause_ms=$(awk '/ms in the longest pause in writes/ { print $1 }' "$home/verdict")
echo "longest pause: ${pause_ms:-at most 100} ms"
# With CUTS, the checker has judged the pauses by the faults.
[ -n "${CUTS:-}" ] || ((${pause_ms:-0} <= longest_pause_ms)) || { echo "BROKEN  pauses" && fail "writes paused for more than $longest_pause_ms ms"; }
[ -n "${CUTS:-}" ] || echo "held    pauses"
[ -z "${failure:-}" ] || fail "$failure"
kill $probe
trap - EXIT
[ -z "${CUTS:-}" ] || umount "$home"/disk-?
rm -rf "$home"
echo "all held"
