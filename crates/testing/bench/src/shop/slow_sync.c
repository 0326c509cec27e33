// Preloaded into a server, this makes each sync of a disk SYNC_US slower, as on a network volume.
#include <linux/magic.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

static int slowly(long call, int file) {
    struct statfs disk;
    if (fstatfs(file, &disk) == 0 && disk.f_type != TMPFS_MAGIC) {
        prctl(PR_SET_TIMERSLACK, 1);
        usleep(SYNC_US);
    }
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
