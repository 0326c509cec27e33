//! No `meterline` process can write its keys to a core file.

#![cfg(target_os = "linux")]

use std::{fs, process::Command};

#[test]
fn the_program_turns_off_core_files_before_it_reads_anything() {
    // The program blocks on reading its network file, which is a named pipe.
    let folder = tempfile::tempdir().unwrap();
    let pipe = folder.path().join("network.toml");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let mut program = Command::new(env!("CARGO_BIN_EXE_meterline"));
    let mut child = program.arg("status").arg("--network").arg(&pipe).spawn().unwrap();
    let _writer = fs::File::options().write(true).open(&pipe).unwrap();

    let read = |name| fs::read_to_string(format!("/proc/{}/{name}", child.id()));
    let limits = read("limits").unwrap();
    let filter = read("coredump_filter");
    child.kill().unwrap();
    child.wait().unwrap();

    let limit = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(Vec::from_iter(limit.split_whitespace()), ["0", "0", "bytes"]);
    if let Ok(filter) = filter {
        assert_eq!(filter.trim(), "00000000");
    }
}
