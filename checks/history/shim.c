/* Preloaded into a daemon, this gives it a wrong system clock, a disk that fails, fills or misreads, or a sudden death.
   The bench turns the knobs in the file that KNOBS names, while the daemon runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>

enum { WRITES = 1, SYNCS = 2, READS = 4, POWER = 8, FULL = 16 };
enum { NOISE = 256 };
static volatile struct {
    long long lead_ns, failing, one_in, misread_as, misread_one_in, misread_from, misread_until;
} none, *knobs = &none;

__attribute__((constructor)) static void begin(void) {
    int file = getenv("KNOBS") ? open(getenv("KNOBS"), O_RDONLY) : -1;
    if (file >= 0) {
        knobs = mmap(0, sizeof none, PROT_READ, MAP_SHARED, file, 0);
        close(file);
    }
}

#define NEXT(name) static typeof(name) *next; if (!next) next = dlsym(RTLD_NEXT, #name)
#define FAIL_IF(kind) if (knobs->failing & kind && !(random() % knobs->one_in)) { errno = EIO; return -1; }

/* With TOS, the air can tell a twin's datagrams from those of its original. */
int socket(int family, int type, int protocol) {
    NEXT(socket);
    int made = next(family, type, protocol), mark = getenv("TOS") ? atoi(getenv("TOS")) : 0;
    if (made >= 0 && family == AF_INET && mark) setsockopt(made, IPPROTO_IP, IP_TOS, &mark, sizeof mark);
    return made;
}

int clock_gettime(clockid_t id, struct timespec *now) {
    NEXT(clock_gettime);
    int result = next(id, now);
    if (!result && id == CLOCK_REALTIME) {
        long long ns = now->tv_sec * 1000000000LL + now->tv_nsec + knobs->lead_ns;
        now->tv_sec = ns / 1000000000LL;
        now->tv_nsec = ns % 1000000000LL;
    }
    return result;
}

static int grows_a_database(int file, off64_t end) {
    char link[32], path[512] = "";
    struct stat64 facts;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || fstat64(file, &facts)) return 0;
    return end > facts.st_size && (strstr(path, ".db") || strstr(path, ".sqlite"));
}

int statvfs64(const char *path, struct statvfs64 *facts) {
    NEXT(statvfs64);
    int result = next(path, facts);
    if (knobs->failing & FULL) facts->f_bavail = facts->f_bfree = 0;
    return result;
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    NEXT(pwrite64);
    static long long writes;
    if (knobs->failing & POWER && ++writes >= knobs->one_in) raise(SIGKILL);
    FAIL_IF(WRITES);
    if (knobs->failing & FULL && grows_a_database(file, at + count)) { errno = ENOSPC; return -1; }
    return next(file, bytes, count, at);
}

int fdatasync(int file) {
    NEXT(fdatasync);
    FAIL_IF(SYNCS);
    return next(file);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t at) {
    NEXT(pread64);
    FAIL_IF(READS);
    ssize_t got = next(file, bytes, count, at);
    long long from = knobs->misread_from, until = knobs->misread_until, as = knobs->misread_as;
    if (until && !(random() % knobs->misread_one_in))
        for (ssize_t i = 0; i < got; i++)
            if (from <= at + i && at + i < until) ((unsigned char *)bytes)[i] = as == NOISE ? random() : as;
    return got;
}
