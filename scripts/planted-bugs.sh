#!/usr/bin/env bash
# Shows that the tests can fail. Applies each patch in testing/planted-bugs/ to a copy of the source, and checks that
# the test which its patch names passes without the bug and fails with it. The test may be in any crate.
#
#   scripts/planted-bugs.sh [--jobs N] [PATCH...]   plant these, or all, N at a time
#   scripts/planted-bugs.sh --check                 only check that each patch still applies, and names a test
set -euo pipefail
cd "$(dirname "$0")/.."

# The patches have no context, so that they still apply after changes to the code around them.
plant() { patch --strip=1 --silent --force --no-backup-if-mismatch --reject-file=- "$@"; }
test_of() { sed -n 's/^Caught by: //p' "$1"; }
files_defining() { grep -rl --include='*.rs' "fn $1(" crates || true; }

check() {
    plant --dry-run --input="$1" || { echo "error: $1 no longer applies; see testing/planted-bugs/README.md"; exit 1; }
    grep -q '^-[^-]' "$1" || { echo "error: $1 only adds lines, so it could land anywhere"; exit 1; }
    [[ $(files_defining "$(test_of "$1")" | wc -l) == 1 ]] || { echo "error: $1 must name exactly one test"; exit 1; }
}

if [[ ${1:-} == --check ]]; then
    for bug in testing/planted-bugs/*.patch; do check "$bug"; done
    exit
fi

# Each job runs a compiler, which can keep about four cores busy.
jobs=$((($(nproc) + 3) / 4))
if [[ ${1:-} == --jobs ]]; then
    jobs=$2
    shift 2
fi
(($#)) || set -- testing/planted-bugs/*.patch
((jobs <= $#)) || jobs=$#
for bug in "$@"; do check "$bug"; done

# Job N has its own source and build in $work/N. The builds are kept, to make the next run quicker.
mkdir -p "${CARGO_TARGET_DIR:-target}/planted-bugs"
work=$(cd "${CARGO_TARGET_DIR:-target}/planted-bugs" && pwd)
rm -rf "$work"/*/source "$work/results"
mkdir "$work/results"
trap 'rm -rf "$work"/*/source' EXIT

# copy_source JOB FROM
# The copies are newer than any build, so a bug that an interrupted run left in one is compiled out again.
copy_source() {
    mkdir -p "$work/$1/source"
    tar --create --directory="$2" --exclude=./target --exclude=./.git --exclude-caches-all . |
        tar --extract --touch --directory="$work/$1/source"
}

# binary_of TEST prints the crate, and the options of `cargo test`, for the test binary that holds the test.
binary_of() {
    local crate folder binary
    IFS=/ read -r _ crate folder binary _ < <(files_defining "$1")
    if [[ $folder == tests ]]; then
        echo "$crate --test=${binary%.rs}"
    elif [[ -e crates/$crate/src/lib.rs ]]; then
        echo "$crate --lib"
    else
        echo "$crate --bins"
    fi
}

# run_tests JOB OUTPUT CRATE OPTION TEST... builds one test binary, and runs these tests in it.
run_tests() {
    (cd "$work/$1/source/crates/$3" && CARGO_TARGET_DIR="$work/$1/target" CARGO_INCREMENTAL=1 \
        CARGO_PROFILE_DEV_DEBUG=false CARGO_PROFILE_DEV_CODEGEN_UNITS=256 CARGO_PROFILE_DEV_LTO=off RUST_BACKTRACE=0 \
        cargo test --locked "$4" -- "${@:5}") >"$2" 2>&1 </dev/null || true
}

# verdict_of TEST OUTPUT prints "ok" or "FAILED", or nothing if the test did not run to its end.
verdict_of() { sed -nE "s/^test (.*::)?$1( - should panic)? \.\.\. (ok|FAILED)$/\3/p" "$2"; }

# try_bug JOB PATCH RESULT_DIRECTORY
try_bug() {
    local test crate option
    test=$(test_of "$2")
    read -r crate option < <(binary_of "$test")
    # The files are restored from copies. A reversed patch with no context could match in another place.
    sed -n 's|^+++ b/||p' "$2" | tar --create --directory="$work/$1/source" --files-from=- >"$3/originals.tar"
    plant --directory="$work/$1/source" <"$2"
    run_tests "$1" "$3/output" "$crate" "$option" "$test"
    tar --extract --touch --directory="$work/$1/source" <"$3/originals.tar"

    head -n 1 "$2"
    if [[ $(verdict_of "$test" "$3/output") == FAILED ]]; then
        touch "$3/caught"
        echo "    caught by $test"
        sed -n '/^thread .* panicked at/{n;s/^/    /p;q;}' "$3/output" | cut -c 1-140
    else
        echo "    MISSED by $test; see $3/output"
        grep -A 12 '^error' "$3/output" || true
    fi
}

# The plan has a line for each patch. Neighbours share a test binary and a changed file, so that little is compiled.
for bug in "$@"; do
    test=$(test_of "$bug")
    echo "$(binary_of "$test") $(sed -n '/^+++ /{s/^+++ //p;q;}' "$bug") $test $bug"
done | sort >"$work/results/plan"
mapfile -t bugs < <(cut -d ' ' -f 5- "$work/results/plan")

copy_source 1 .
while read -r crate option; do
    mapfile -t tests < <(grep "^$crate $option " "$work/results/plan" | cut -d ' ' -f 4 | sort -u)
    run_tests 1 "$work/results/control" "$crate" "$option" "${tests[@]}"
    for test in "${tests[@]}"; do
        if [[ $(verdict_of "$test" "$work/results/control") != ok ]]; then
            tail -n 40 "$work/results/control"
            echo "error: $test does not pass with no bug planted"
            exit 1
        fi
    done
done < <(cut -d ' ' -f 1,2 "$work/results/plan" | sort -u)
for ((job = 2; job <= jobs; job++)); do
    copy_source $job "$work/1/source"
    [[ -d $work/$job/target ]] || cp -Rp "$work/1/target" "$work/$job/target"
done

for ((job = 1; job <= jobs; job++)); do
    for bug in "${bugs[@]}"; do
        # The job that makes a bug's directory has claimed it.
        result=$work/results/$(basename "$bug" .patch)
        mkdir "$result" 2>/dev/null || continue
        try_bug $job "$bug" "$result" >"$result/report"
        cat "$result/report"
    done &
done
wait

caught=$(find "$work/results" -name caught | wc -l)
echo "$caught of $# planted bugs were caught."
((caught == $#))
