// Preloaded into a process, it puts that process's time of day an hour ahead, or as many as AHEAD_HOURS says.
// If AHEAD_IF names a file, it does so only once that exists.

#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *file = getenv("AHEAD_IF"), *hours = getenv("AHEAD_HOURS");
    if (clock == CLOCK_REALTIME && (!file || access(file, F_OK) == 0)) time->tv_sec += 3600 * (hours ? atoi(hours) : 1);
    return result;
}
