//! A file in the machine's memory that is written without a system call.

use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    sync::atomic::{AtomicU8, Ordering::Release},
};

/// All of a file, as long as it was when it was mapped. It must not be shortened meanwhile.
pub(super) struct Mapping(&'static [AtomicU8]);

#[expect(unsafe_code, reason = "a mapping has no safe interface")]
impl Mapping {
    pub fn new(file: &File) -> io::Result<Self> {
        let (length, access) =
            (file.metadata()?.len() as usize, libc::PROT_READ | libc::PROT_WRITE);
        let (anywhere, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: the kernel picks the address, so nothing that we use is replaced.
        let start =
            unsafe { libc::mmap(anywhere, length, access, libc::MAP_SHARED, descriptor, 0) };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the bytes stay mapped until this is dropped, and no reference to them is given out.
        // They are atomic, so others may write to the file too.
        Ok(Self(unsafe { std::slice::from_raw_parts(start.cast(), length) }))
    }

    /// Writes the bytes in their order, if they lie within it.
    pub fn write(&self, bytes: &[u8], offset: usize) -> bool {
        let Some(places) = self.0.get(offset..offset + bytes.len()) else { return false };
        places.iter().zip(bytes).for_each(|(place, byte)| place.store(*byte, Release));
        true
    }
}

#[expect(unsafe_code, reason = "a mapping has no safe interface")]
impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is what `new` mapped, and nothing else refers to it.
        unsafe { libc::munmap(self.0.as_ptr().cast_mut().cast(), self.0.len()) };
    }
}
