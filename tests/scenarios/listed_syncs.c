// Preloaded into a process, this prints the inode of each file that it syncs.

#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_aloud(long call, int descriptor) {
    struct stat file;
    if (fstat(descriptor, &file) == 0) dprintf(2, "synced inode %lu.\n", (unsigned long)file.st_ino);
    return syscall(call, descriptor);
}

int fsync(int descriptor) { return sync_aloud(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_aloud(SYS_fdatasync, descriptor); }
