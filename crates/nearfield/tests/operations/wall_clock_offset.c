/* A preloaded library that adds OFFSET_SECONDS to the process's wall clock and receive timestamps. */

#include <sys/socket.h>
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

ssize_t recvmsg(int descriptor, struct msghdr *message, int flags) {
    ssize_t length = syscall(SYS_recvmsg, descriptor, message, flags);
    struct cmsghdr *header = length < 0 ? NULL : CMSG_FIRSTHDR(message);
    if (header && header->cmsg_level == SOL_SOCKET &&
        (header->cmsg_type == SCM_TIMESTAMP || header->cmsg_type == SCM_TIMESTAMPNS)) {
        *(time_t *)CMSG_DATA(header) += OFFSET_SECONDS;
    }
    return length;
}
