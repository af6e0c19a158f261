#!/usr/bin/env bash
# Runs the fuzz targets under libFuzzer: scripts/fuzz.sh [SECONDS for each target] [TARGET...]
# JOBS says how many cores to use. It keeps its corpora
# in target/fuzz/. An input that fails is left there too: fix the bug, and move it to crates/fuzz/regressions/.
set -euo pipefail
cd "$(dirname "$0")/.."

seconds=${1:-60}
targets=("${@:2}")
[ ${#targets[@]} -gt 0 ] || targets=(requests blocks compact packed messages receipts log tables cluster equipped)

home=$PWD/target/fuzz
host=$(rustc --print host-tuple)

# Without a sanitizer this builds on stable Rust. Naming the target keeps these flags from the build scripts.
coverage=$(echo -Cllvm-args=-sanitizer-coverage-{level=4,inline-8bit-counters,pc-table,trace-compares})
RUSTFLAGS="-Cpasses=sancov-module $coverage -Cdebug-assertions -Ccodegen-units=1" CARGO_PROFILE_RELEASE_LTO=off \
    cargo build --locked --release --target "$host" --target-dir "$home" --package mendlog-fuzz --features guided --example guided

for target in "${targets[@]}"; do
    mkdir -p "$home/corpus/$target"
    MENDLOG_FUZZ_TARGET=$target "$home/$host/release/examples/guided" "$home/corpus/$target" \
        -artifact_prefix="$home/$target-" -max_total_time="$seconds" -fork="${JOBS:-4}" \
        -max_len=384 -len_control=0 -timeout=10 -ignore_timeouts=0 -ignore_ooms=0 ${FUZZ_FLAGS:-}
done
