//! The entry point for libFuzzer. `scripts/fuzz.sh` builds and runs it.

#![no_main]

use std::sync::LazyLock;

use mendlog_fuzz::Target;

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("MENDLOG_FUZZ_TARGET").unwrap_or_default();
    Target::named(&name).expect("MENDLOG_FUZZ_TARGET must name a target")
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| drop(TARGET.run(bytes)));
