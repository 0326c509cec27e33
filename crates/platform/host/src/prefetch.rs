//! Asks for memory before it is needed, so that the cache misses of many connections overlap.

use prefetch_index::prefetch_index;

const LINE: usize = 64;

/// Starts loading all of `value`, but nothing that it points to. It never waits.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = (&raw const *value).cast::<u8>().addr();
    // An index may lie outside its slice, and `value` cannot be viewed as bytes.
    let base: &[u8] = &[];
    for line in (start - start % LINE..start + size_of_val(value)).step_by(LINE) {
        prefetch_index(base, line.wrapping_sub(base.as_ptr().addr()));
    }
}
