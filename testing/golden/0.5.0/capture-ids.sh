#!/usr/bin/env bash
# capture-ids.sh BINARY: packs the archive of a ledger whose IDs were used, and forgotten, at levels 3 and 4.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
binary=$(realpath "${1:?give the binary of 0.5.0}")
# A plan calls the addresses that the archive names, so use one at which nothing else listens.
host=127.14.0.1
home=$(mktemp -d) && cd "$home" && mkdir archive said
export MENDLOG_CLUSTER=test MENDLOG_GEOMETRY=tiny MENDLOG_ADDRESSES=$host:7400 MENDLOG_PEERS=$host:7500 MENDLOG_TLS_CA=certs/ca.pem

# The ledger is dated in the past, so that every later start sees the same leap of the clock.
library=$(faketime now printenv LD_PRELOAD)
began=$(date -d 2026-01-01 +%s)
export FAKETIME=$((began - $(date +%s))) FAKETIME_DONT_FAKE_MONOTONIC=1
now() { LD_PRELOAD=$library date -u "$@"; }
as() { LD_PRELOAD=$library MENDLOG_TLS_CERT=certs/$1.pem MENDLOG_TLS_KEY=certs/$1.key "$binary" "${@:2}"; }

start() {
    LD_PRELOAD=$library "$binary" start --data 0 --replica 0 --listen "$host:7400" --max-level "$1" --linger 0s \
        --tls-cert certs/replica-0.pem --tls-key certs/replica-0.key --archive file:///proc/self/cwd/archive 2>>log &
    as operator status --wait 60s
}

stop() { kill $(jobs -p) && wait; }

# pay_each_kind STAGE: moves 5 from account 1 to account 2 under each kind of ID, as the bank and as the operator.
pay_each_kind() {
    local sender kind id verb date
    for sender in bank-1 operator; do
        for kind in version-7 undated dated far-ahead hold; do
            id=$(cat /proc/sys/kernel/random/uuid) verb=pay date=
            case $kind in
            version-7) id=$(as operator new-id) ;;
            far-ahead) id=f0000000-0000-7${id:15} ;;
            dated) date=$(now +%FT%TZ) ;;
            hold) date=$(now +%FT%TZ) verb="hold --timeout 30days" ;;
            esac
            as $sender $verb --from 1 --to 2 --amount 5 --id "$id" ${date:+--created-at "$date"}
            echo "$1 $sender $kind $id ${date:+$(date -d "$date" +%s)}" >>said/payments.txt
        done
    done
}

# Logs batches of one transfer, which pack well, until the first epoch has left the ID window.
forget() {
    until [[ $(as operator log --json) == *move_horizon* ]]; do
        as operator bench --clients 1 --accounts 2 --first-account 1000 --first-bank 9 --rate 300 --duration 2s
    done
}

trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
as operator certs --dir certs --replicas 1 --hosts "$host" --banks 1-3
as operator format --data 0 --replica 0 --replicas 1 --id-window 2s,1000
start 3
for bank in 1 2 3; do as operator account create $bank --bank $bank --currency GBP --overdraft-limit 1000000000; done
as operator account create 4 --bank 3 --currency GBP
pay_each_kind level-3
as bank-3 pay --from 4 --to 2 --amount 5 --id 00000000-0000-4000-8000-000000000001 || [ $? = 3 ]
printf 'from,to,amount,reference\n1,2,5,000417\n1,2,7,Rent\n' >file.csv
as bank-1 import file.csv --name May-2027
# The first releases logged no marker. This is their ID for the line 1,2,5,000417 of a file named "may".
as operator pay --from 1 --to 2 --amount 5 --reference 000417 --id 6d6fc3f8-f107-8d83-a8d2-03f5b974783f --created-at "$(now +%FT%TZ)"
{ echo from,to,amount,reference && seq -f '1,2,1,Salary %g' 1500; } >file.csv
as bank-1 import file.csv --name salaries

stop && start 4
as operator level raise 4
pay_each_kind forgotten
forget
pay_each_kind recent
sleep 5
stop
tar --create --xz --sort=name --owner=0 --group=0 --numeric-owner --file "$here/ids.tar.xz" archive said
cd "$here" && rm -r "$home"
