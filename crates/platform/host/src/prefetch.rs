//! Asks for memory before it is needed, so that the cache misses of many connections overlap.

const LINE: usize = 64;

/// Starts loading all of `value`, but nothing that it points to. It never waits.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = (&raw const *value).cast::<u8>();
    let before = start.addr() % LINE;
    for offset in (0..before + size_of_val(value)).step_by(LINE) {
        prefetch_line(start.wrapping_sub(before).wrapping_add(offset));
    }
}

#[inline]
#[allow(unsafe_code, reason = "the standard library has no safe prefetch")]
fn prefetch_line(_line: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch changes nothing, and cannot fault at any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: as above.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _line, options(nostack, readonly, preserves_flags));
    }
}
