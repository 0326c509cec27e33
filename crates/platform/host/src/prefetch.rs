//! Asks for memory before it is needed, so that the cache misses of many connections overlap.

use std::collections::VecDeque;

use prefetch_index::prefetch_index;

const LINE: usize = 64;

/// Starts loading all of `value`, but nothing that it points to. It never waits.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes((&raw const *value).cast::<u8>().addr(), size_of_val(value));
}

/// As [`prefetch`], for the place that the next value pushed onto `queue` will most likely take.
#[inline]
pub fn prefetch_back<T>(queue: &VecDeque<T>) {
    let (first, second) = queue.as_slices();
    let last = if second.is_empty() { first } else { second };
    prefetch_bytes(last.as_ptr_range().end.addr(), size_of::<T>());
}

/// As [`prefetch`], for the room that `bytes` has beyond its length.
#[inline]
pub fn prefetch_room(bytes: &Vec<u8>) {
    prefetch_bytes(bytes.as_ptr_range().end.addr(), bytes.capacity() - bytes.len());
}

#[inline]
fn prefetch_bytes(start: usize, count: usize) {
    // An index may lie outside its slice, and `value` cannot be viewed as bytes.
    let base: &[u8] = &[];
    for line in (start - start % LINE..start + count).step_by(LINE) {
        prefetch_index(base, line.wrapping_sub(base.as_ptr().addr()));
    }
}
