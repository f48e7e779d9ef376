/* A preloaded library that adds OFFSET_SECONDS to the process's wall clock and receive timestamps,
 * until the file that CLOCK_CORRECTION_PATH names exists. */

#include <errno.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static time_t get_offset_seconds(void) {
    const char *path = getenv("CLOCK_CORRECTION_PATH");
    int saved_errno = errno;
    int is_corrected = path && access(path, F_OK) == 0;
    errno = saved_errno;
    return is_corrected ? 0 : OFFSET_SECONDS;
}

int clock_gettime(clockid_t clock_id, struct timespec *reading) {
    int result = syscall(SYS_clock_gettime, clock_id, reading);
    if (result == 0 && clock_id == CLOCK_REALTIME) {
        reading->tv_sec += get_offset_seconds();
    }
    return result;
}

ssize_t recvmsg(int descriptor, struct msghdr *message, int flags) {
    ssize_t length = syscall(SYS_recvmsg, descriptor, message, flags);
    struct cmsghdr *header = length < 0 ? NULL : CMSG_FIRSTHDR(message);
    if (header && header->cmsg_level == SOL_SOCKET &&
        (header->cmsg_type == SCM_TIMESTAMP || header->cmsg_type == SCM_TIMESTAMPNS)) {
        *(time_t *)CMSG_DATA(header) += get_offset_seconds();
    }
    return length;
}
