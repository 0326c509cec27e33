"""Compiles each of the verifier's primitive operations, as it stands in the source, to LLVM IR."""

import shutil
import subprocess

# Each probe is a function with a fixed name that calls one operation. `@` stands for its attributes.
PROBES = """
mod probes { use super::{*, super::{Field, Loose}}; type T = %s; type W = <T as Field>::Loose;
  @ fn NAME_mul(o: &mut W, a: &T, b: &T) { *o = Field::mul(a, b) }
  @ fn NAME_square(o: &mut W, a: &T) { *o = Field::square(a) }
  @ fn NAME_add(o: &mut W, a: &W, b: &W) { *o = Loose::add(a, b) }
  @ fn NAME_sub(o: &mut W, a: &W, b: &W) { *o = Loose::sub(a, b) }
  @ fn NAME_negate(o: &mut W, a: &W, m: u8) { *o = Loose::negate(a, m) }
  @ fn NAME_set_lane(o: &mut W, a: &W, b: &W, lane: usize) { *o = *a; Loose::set_lane(o, lane, b) }
  @ fn NAME_tighten(o: &mut T, a: &W) { *o = Loose::tighten(a) }
  @ fn NAME_loose(o: &mut W, a: &T) { *o = Field::loose(a) }
  @ fn NAME_load(o: &mut T, a: &[Words; 8]) { *o = Field::load(|lane| &a[lane]) }
  @ fn NAME_lane(o: &mut Serial, a: &T, lane: usize) { *o = Field::lane(a, lane) }
  @ fn NAME_store(o: &mut Words, a: &Serial) { *o = a.store() } }
"""
SCALARS = """
#[unsafe(no_mangle)] fn challenge(o: &mut Words, a: &[Words; 2]) { *o = made_odd(reduced(*a)) }
#[unsafe(no_mangle)] fn odd(o: &mut Words, a: &Words) { *o = made_odd(*a) }
#[unsafe(no_mangle)] fn below(o: &mut u64, a: &Words) { *o = is_below_order(a).into() }
"""
FEATURES = {"ifma": "avx512dq,avx512ifma,avx512vbmi2", "avx2": "avx2,fma", "serial": "sse2"}
MANIFEST = """
[package]
name = "probes"
edition = "2024"

[workspace]

[dependencies]
bytemuck = { version = "1", features = ["avx512_simd", "must_cast"] }

[profile.release]
codegen-units = 1
overflow-checks = true
panic = "abort"
"""


def compile_probes(project, scratch):
    """Builds the probes for the project's verifier in a scratch folder, and returns their IR."""
    lanes = scratch / "src/lanes"
    shutil.copytree(project / "crates/rules/verify/src/lanes", lanes, dirs_exist_ok=True, copy_function=shutil.copy)
    shutil.copy(project / "Cargo.lock", scratch)
    (scratch / "Cargo.toml").write_text(MANIFEST)
    (scratch / "src/lib.rs").write_text("#![allow(warnings)] type Routines = (); mod lanes;")
    (lanes / "mod.rs").write_text("mod field; mod scalar; fn routines<F>() {}")
    for name, features in FEATURES.items():
        probes = (PROBES % ("Serial" if name == "serial" else "Tight")).replace("NAME", name)
        with open(lanes / f"field/{name}.rs", "a") as file:
            file.write(probes.replace("@", f'#[unsafe(no_mangle)] #[target_feature(enable = "{features}")]'))
    with open(lanes / "scalar.rs", "a") as file:
        file.write(SCALARS)
    output = scratch / "probes.ll"
    flags = [f"--emit=llvm-ir={output}", "-Cno-vectorize-slp", "-Cno-vectorize-loops"]
    cargo = ["cargo", "rustc", "--quiet", "--release", "--target-dir", "target"]
    subprocess.run([*cargo, "--", *flags], cwd=scratch, check=True)
    return output.read_text()
