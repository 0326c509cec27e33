//! Records which commit the program is built from, for `--version` and the benchmark's report.

use std::{path::Path, process::Command};

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    let printed = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| printed.trim().to_owned())
}

fn main() {
    // Whoever builds from an archive can name the commit. The compiler then reads the variable itself.
    println!("cargo::rerun-if-env-changed=METERLINE_COMMIT");
    if std::env::var_os("METERLINE_COMMIT").is_some() {
        return;
    }
    // The reflog grows with every commit, checkout and rebase.
    let reflog = git(&["rev-parse", "--git-path", "logs/HEAD"]);
    if let Some(reflog) = reflog.filter(|path| Path::new(path).exists()) {
        println!("cargo::rerun-if-changed={reflog}");
    }
    if let Some(commit) = git(&["rev-parse", "--short", "HEAD"]) {
        println!("cargo::rustc-env=METERLINE_COMMIT={commit}");
    }
}
