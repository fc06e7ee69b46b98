/* Preloaded, it delays each sync by the microseconds in the file $SLOW_SYNCS/PID, while that lasts. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int slowly(long call, int descriptor) {
    char path[4096];
    long due_us = 0;
    snprintf(path, sizeof path, "%s/%d", getenv("SLOW_SYNCS"), getpid());
    FILE *file = fopen(path, "re");
    if (file) {
        due_us = fscanf(file, "%ld", &due_us) == 1 ? now_us() + due_us : 0;
        fclose(file);
    }
    for (long left_us; (left_us = due_us - now_us()) > 0 && !access(path, F_OK);)
        usleep(left_us < 100000 ? left_us : 100000);
    return syscall(call, descriptor);
}

int fsync(int descriptor) { return slowly(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return slowly(SYS_fdatasync, descriptor); }
