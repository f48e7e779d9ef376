/* A preloaded library that adds OFFSET_SECONDS to the process's wall clock. */

#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *reading) {
    int result = syscall(SYS_clock_gettime, clock_id, reading);
    if (result == 0 && clock_id == CLOCK_REALTIME) {
        reading->tv_sec += OFFSET_SECONDS;
    }
    return result;
}
