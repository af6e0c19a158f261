#!/usr/bin/env bash
# Runs the fuzz targets under libFuzzer: scripts/fuzz.sh [SECONDS for each target] [TARGET...]
# JOBS says how many cores to use. It installs cargo-fuzz under target/ the first time, and keeps its corpora
# in target/fuzz/. An input that fails is left there too: fix the bug, and move it to crates/fuzz/regressions/.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=${1:-60}
targets=("${@:2}")
[ ${#targets[@]} -gt 0 ] || targets=(requests blocks receipts log tables cluster)

home=$PWD/target/fuzz
[ -x "$home/bin/cargo-fuzz" ] || cargo install --quiet --locked --root "$home" cargo-fuzz

# Without a sanitizer this builds on stable Rust. Overflow checks and assertions are on.
"$home/bin/cargo-fuzz" build --fuzz-dir crates/fuzz --target-dir "$home" --features guided \
    --sanitizer none --release --debug-assertions guided

for target in "${targets[@]}"; do
    mkdir -p "$home/corpus/$target"
    MENDLOG_FUZZ_TARGET=$target "$home/$(rustc --print host-tuple)/release/guided" "$home/corpus/$target" \
        -artifact_prefix="$home/$target-" -max_total_time="$seconds" -fork="${JOBS:-4}" \
        -max_len=384 -len_control=0 -timeout=10 -ignore_timeouts=0 -ignore_ooms=0 ${FUZZ_FLAGS:-}
done
