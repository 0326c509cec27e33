//! Gives a file all its blocks before SQLite maps it.
//!
//! SQLite extends its log's index by writing one byte in 4,096. Where blocks are smaller that leaves
//! holes, and on a full disk the first write to the mapping then ends the process with SIGBUS.

use std::{
    ffi::{c_int, c_void},
    os::fd::BorrowedFd,
    ptr,
    sync::Once,
};

use libc::off_t;
use rusqlite::ffi::sqlite3_vfs_find;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};

type Map = unsafe extern "C" fn(*mut c_void, usize, c_int, c_int, c_int, off_t) -> *mut c_void;

/// Call it before each connection is opened.
#[expect(unsafe_code, reason = "no safe wrapper has this call")]
pub fn forbid_holes() {
    static DONE: Once = Once::new();
    // SAFETY: SQLite never frees its default VFS, and casts the function back to the type of `mmap`.
    DONE.call_once(|| unsafe {
        let vfs = sqlite3_vfs_find(ptr::null());
        if let Some(replace) = vfs.as_ref().and_then(|it| it.xSetSystemCall) {
            let map = std::mem::transmute::<Map, unsafe extern "C" fn()>(allocate_and_map);
            replace(vfs, c"mmap".as_ptr(), Some(map));
        }
    });
}

#[expect(unsafe_code, reason = "it stands in for a function of the C library")]
unsafe extern "C" fn allocate_and_map(
    address: *mut c_void,
    length: usize,
    protection: c_int,
    flags: c_int,
    descriptor: c_int,
    offset: off_t,
) -> *mut c_void {
    if protection & libc::PROT_WRITE != 0 {
        // SAFETY: SQLite maps only files that it has open.
        let file = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let allocated = fallocate(file, FallocateFlags::KEEP_SIZE, offset as u64, length as u64);
        if matches!(allocated, Err(Errno::NOSPC | Errno::DQUOT)) {
            return libc::MAP_FAILED;
        }
    }
    // SAFETY: these are the arguments that SQLite meant for this call.
    unsafe { libc::mmap(address, length, protection, flags, descriptor, offset) }
}
