/* Preloaded, it makes some wake-ups late, as on a virtual core that must wait for a real one.
 * LATE_SHARE of the calls that slept go on sleeping, for LATE_S on average.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <math.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long sleeps(void) {
    struct rusage used;
    getrusage(RUSAGE_THREAD, &used);
    return used.ru_nvcsw;
}

static double chance(void) {
    static __thread unsigned seed;
    if (!seed) seed = gettid();
    return rand_r(&seed) / (RAND_MAX + 1.0);
}

static void dawdle(void) {
    int error = errno;
    if (chance() < atof(getenv("LATE_SHARE"))) {
        double for_s = -log(1 - chance()) * atof(getenv("LATE_S"));
        syscall(SYS_nanosleep, &(struct timespec){0, 1e9 * fmin(for_s, 0.9)}, 0);
    }
    errno = error;
}

#define LATE(name)                                                   \
    int late_##name(long, long, long, long, long) __asm__(#name);    \
    int late_##name(long a, long b, long c, long d, long e) {        \
        static int (*real)(long, long, long, long, long);            \
        if (!real) real = dlsym(RTLD_NEXT, #name);                   \
        long before = sleeps();                                      \
        int result = real(a, b, c, d, e);                            \
        if (sleeps() > before) dawdle();                             \
        return result;                                               \
    }

LATE(epoll_wait)
LATE(epoll_pwait)
LATE(clock_nanosleep)
LATE(pthread_cond_timedwait)
LATE(pthread_cond_wait)
LATE(sem_wait)
