#!/usr/bin/env bash
# timed.sh NAME COMMAND...: runs one part of `make test`, and records its result and how long it took.
set -uo pipefail
name=$1
shift
# Cargo would otherwise share make's few job slots.
unset MAKEFLAGS MFLAGS
"$@"
status=$?
[ $status = 0 ] && result=passed || result=FAILED
mkdir -p "$(dirname "$0")/../target"
printf '%-24s %s in %4d s\n' "$name" $result $SECONDS | tee -a "$(dirname "$0")/../target/test-times"
exit $status
