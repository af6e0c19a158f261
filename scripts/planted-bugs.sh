#!/usr/bin/env bash
# Proof that the tests can fail. Plants each bug of planted-bugs/ in a copy of the source, and shows that
# the test which its patch names catches it.
#
#   scripts/planted-bugs.sh [PATCH...]   plant these, or all
#   scripts/planted-bugs.sh --check      only check that each patch still applies, and names a test
set -euo pipefail
cd "$(dirname "$0")/.."

# The patches have no context, so that they outlive changes to the code around them.
plant() { patch --strip=1 --silent --force --no-backup-if-mismatch --reject-file=- "$@"; }
catcher() { sed -n 's/^Caught by: //p' "$1"; }

if [[ ${1:-} == --check ]]; then
    for bug in planted-bugs/*.patch; do
        plant --dry-run --input="$bug" || { echo "error: $bug no longer applies; see planted-bugs/README.md"; exit 1; }
        grep -q '^-[^-]' "$bug" || { echo "error: $bug only adds lines, so it could land anywhere"; exit 1; }
        grep -rq "fn $(catcher "$bug")(" crates/sim/tests || { echo "error: $bug names no test"; exit 1; }
    done
    exit
fi

(($#)) || set -- planted-bugs/*.patch
mkdir -p "${CARGO_TARGET_DIR:-target}/planted-bugs"
work=$(cd "${CARGO_TARGET_DIR:-target}/planted-bugs" && pwd)
trap 'rm -rf "$work/source"' EXIT
mkdir -p "$work/source"
cp -R Cargo.toml Cargo.lock crates proto "$work/source"

stories() {
    (cd "$work/source" && CARGO_TARGET_DIR="$work/target" RUST_BACKTRACE=0 \
        cargo test --locked --package mendlog-sim --test cluster -- --skip every_pattern --skip seeds::) \
        >"$work/output" 2>&1
}

stories || { tail -n 40 "$work/output"; echo "error: the tests fail with no bug planted"; exit 1; }
missed=0
for bug in "$@"; do
    test=$(catcher "$bug")
    plant --directory="$work/source" <"$bug"
    stories || true
    plant --directory="$work/source" --reverse <"$bug"

    head -n 1 "$bug"
    failures=$(grep -c '^test .* FAILED$' "$work/output" || true)
    if grep -q "::$test \.\.\. FAILED" "$work/output"; then
        echo "    caught by $test, and by $((failures - 1)) more"
        sed -n "/::$test' .*panicked/{n;s/^/    /p;q;}" "$work/output" | cut -c 1-140
    else
        echo "    MISSED by $test, though $failures others failed"
        grep -A 12 '^error\[' "$work/output" || true
        missed=$((missed + 1))
    fi
done
echo "$(($# - missed)) of $# planted bugs were caught."
((missed == 0))
