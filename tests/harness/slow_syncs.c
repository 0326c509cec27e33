// Preloaded into a node, this makes each sync slow while the file `sync-delay-ms` is in the node's working folder.

#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_slowly(long call, int descriptor) {
    FILE *file = fopen("sync-delay-ms", "re");
    unsigned delay_ms = 0;
    if (file) {
        int is_read = fscanf(file, "%u", &delay_ms) == 1;
        fclose(file);
        if (is_read) usleep(delay_ms * 1000);
    }
    return syscall(call, descriptor);
}

int fsync(int descriptor) { return sync_slowly(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_slowly(SYS_fdatasync, descriptor); }
