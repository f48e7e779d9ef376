/* A preload library that gives each node its own wall clock.
 *
 * A process with the arguments `--node NAME` adds the native 64-bit count of seconds in the file
 * $AUDIT_CLOCK_DIRECTORY/NAME to CLOCK_REALTIME and to its sockets' receive timestamps. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *offset_seconds;
static int (*next_clock_gettime)(clockid_t, struct timespec *);
static ssize_t (*next_recvmsg)(int, struct msghdr *, int);

static void map_offset_file(const char *node) {
    int directory = open(getenv("AUDIT_CLOCK_DIRECTORY"), O_DIRECTORY);
    int file = openat(directory, node, O_RDWR | O_CREAT, 0644);
    if (file < 0 || ftruncate(file, sizeof(int64_t))) abort();
    offset_seconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, file, 0);
    if (offset_seconds == MAP_FAILED) abort();
    close(file);
    close(directory);
}

/* glibc passes the program's arguments to a constructor. */
__attribute__((constructor)) static void initialize_offset(int argc, char **argv) {
    next_recvmsg = dlsym(RTLD_NEXT, "recvmsg");
    for (int index = 1; index + 1 < argc; index++)
        if (!strcmp(argv[index], "--node")) map_offset_file(argv[index + 1]);
}

int clock_gettime(clockid_t clock, struct timespec *value) {
    /* An allocator may read a clock before the constructor runs. */
    if (!next_clock_gettime) next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    if (next_clock_gettime(clock, value)) return -1;
    if (offset_seconds && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        value->tv_sec += *offset_seconds;
    return 0;
}

ssize_t recvmsg(int socket, struct msghdr *message, int flags) {
    ssize_t length = next_recvmsg(socket, message, flags);
    struct cmsghdr *control = length >= 0 && offset_seconds ? CMSG_FIRSTHDR(message) : NULL;
    for (; control; control = CMSG_NXTHDR(message, control)) {
        int type = control->cmsg_level == SOL_SOCKET ? control->cmsg_type : 0;
        /* Both `timeval` and `timespec` start with their seconds. */
        if (type == SCM_TIMESTAMP || type == SCM_TIMESTAMPNS)
            *(time_t *)CMSG_DATA(control) += *offset_seconds;
    }
    return length;
}
