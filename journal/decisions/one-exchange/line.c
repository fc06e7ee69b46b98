/* A tunnel that sends each packet back after a delay, with its two addresses swapped.
 *
 *     line DELAY_S LOSS
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

struct packet { struct packet *next; double due_s; long size; unsigned words[]; };
static struct packet *first, **end = &first;
static char buffer[1 << 16];

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int count, char **words) {
    int tunnel = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    ioctl(tunnel, TUNSETIFF, &(struct ifreq){.ifr_name = "line", .ifr_flags = IFF_TUN | IFF_NO_PI});
    prctl(PR_SET_TIMERSLACK, 1);
    for (;;) {
        for (struct packet *it; (it = first) && it->due_s <= now_s(); free(it)) {
            if (!(first = it->next)) end = &first;
            unsigned from = it->words[3];
            it->words[3] = it->words[4], it->words[4] = from;
            if (drand48() >= atof(words[2])) write(tunnel, it->words, it->size);
        }
        long size = read(tunnel, buffer, sizeof buffer);
        if (size > 0) {
            struct packet *it = malloc(sizeof *it + size);
            *it = (struct packet){0, now_s() + atof(words[1]), size};
            memcpy(it->words, buffer, size);
            *end = it, end = &it->next;
            continue;
        }
        double wait_s = first ? first->due_s - now_s() : 0.5;
        ppoll(&(struct pollfd){tunnel, POLLIN}, 1, &(struct timespec){0, wait_s > 0 ? wait_s * 1e9 : 0}, 0);
    }
}
