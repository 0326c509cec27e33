//! Gives libFuzzer the target that `FUZZ_TARGET` names.
#![no_main]

use std::{env, sync::LazyLock};

use meterline_fuzz::targets::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    let found = TARGETS.into_iter().find(|it| it.0 == name);
    found.unwrap_or_else(|| panic!("the targets are {:?}", TARGETS.map(|it| it.0))).1
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    TARGET(input);
});
