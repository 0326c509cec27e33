//! The other tests run every backend that this processor supports. This one says which they skip.

#![cfg(all(target_os = "linux", target_arch = "x86_64"))]

use std::io::Write;

use meterline_verify::Verifier;

/// Each backend, and the flags in `/proc/cpuinfo` that it needs.
const BACKENDS: [(&str, &[&str]); 4] = [
    ("avx512-ifma", &["avx512dq", "avx512ifma", "avx512_vbmi2"]),
    ("avx2", &["avx2", "fma"]),
    ("serial", &[]),
    ("ed25519-zebra", &[]),
];

#[test]
fn a_backend_is_skipped_only_if_the_processor_lacks_it_and_never_in_silence() {
    let cpuinfo = std::fs::read_to_string("/proc/cpuinfo").unwrap();
    let has_flag = |flag: &&str| cpuinfo.split_whitespace().any(|word| word == *flag);
    let mut supported = Vec::new();
    for (backend, flags) in BACKENDS {
        if flags.iter().all(has_flag) {
            supported.push(backend);
        } else {
            // The test harness would hide the output of `eprintln!`.
            let warning = format!(
                "WARNING: this processor cannot run the {backend} backend, so no signature was \
                 checked with it. tests/verify/run still proves its arithmetic.\n"
            );
            std::io::stderr().write_all(warning.as_bytes()).unwrap();
        }
    }
    assert_eq!(Vec::from_iter(Verifier::all().map(|verifier| verifier.backend())), supported);
}
