// Preloaded into a process, this lets GOOD_WRITES of its writes, syncs and renames of files succeed. Then the process
// is killed if KILL is set, and otherwise finds its disk full.

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(void) {
    static _Atomic long count;
    if (count++ < atol(getenv("GOOD_WRITES"))) return 0;
    if (getenv("KILL")) raise(SIGKILL);
    errno = ENOSPC;
    return 1;
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    return fails() ? -1 : syscall(SYS_pwrite64, descriptor, bytes, length, offset);
}

ssize_t pwrite(int descriptor, const void *bytes, size_t length, off_t offset) {
    return pwrite64(descriptor, bytes, length, offset);
}

int rename(const char *from, const char *to) {
    return fails() ? -1 : syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
}

int fsync(int descriptor) { return fails() ? -1 : syscall(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return fails() ? -1 : syscall(SYS_fdatasync, descriptor); }
