//! Keeps page faults off the threads that receipts wait for.
//!
//! The first touch of a huge page stops a thread for 4 to 10 ms on a virtual machine, half of the
//! time that a receipt may take. So freed memory is never handed back, and a background thread
//! touches new memory before anyone needs it.

use std::{hint::black_box, time::Duration};

use meterline_host::{Os, Priority, System};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAGE: usize = 4096;
/// The allocator's memory comes in runs of 32 MiB, and a block with its header must fill one.
/// Blocks of 16 MiB fit one to a run as well, and leave half of it untouched.
const BLOCK: usize = 31 << 20;
/// The most that is touched ahead. A hub that gains 500,000 pairs a second needs about 100 MB in one.
const MOST_AHEAD: usize = 128 << 20;
/// Nothing is touched ahead in a smaller process. Each size of allocation takes runs of its own, so
/// touching whole runs would add half to its size.
const LEAST_RESIDENT: usize = 512 << 20;
const EVERY: Duration = Duration::from_millis(200);

pub fn keep_warm() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let job = async {
        loop {
            tokio::time::sleep(EVERY).await;
            if let Some(resident @ LEAST_RESIDENT..) = resident_bytes() {
                touch_ahead((resident / 5).min(MOST_AHEAD));
            }
        }
    };
    Os.spawn("memory", Priority::Background, Box::pin(job));
}

/// The allocator hands out its lowest free memory first, so what it gives us is what it would give
/// the next callers. Most of it was touched last time, and is given back within microseconds.
fn touch_ahead(bytes: usize) {
    let blocks: Vec<Vec<u8>> = (0..bytes / BLOCK).map(|_| Vec::with_capacity(BLOCK)).collect();
    for mut block in blocks {
        for byte in block.spare_capacity_mut().iter_mut().step_by(PAGE) {
            black_box(byte.write(0));
        }
    }
}

fn resident_bytes() -> Option<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}
