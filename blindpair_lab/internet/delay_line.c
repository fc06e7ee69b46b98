/* A long, lossy line: each packet read from standard input is written to standard output later,
 * or never. Both are TUN devices. Many kernels are built without netem, which would do the same.
 *
 *     delay_line DELAY_S LOSS LIFELINE
 *
 * It ends when the pipe with the descriptor LIFELINE does, so it never outlives its maker.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { MTU = 1500, READS_PER_TURN = 64, URGENT = -15 };

struct packet {
    struct packet *next;
    double due_s;
    ssize_t size;
    unsigned char bytes[MTU];
};

/* The packets on their way, oldest first. The senders' windows bound their number. */
static struct packet *first, **end = &first;

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

/* Returns whether there was a packet to take. */
static int take(double delay_s, double loss) {
    static struct packet *spare;
    if (!spare && !(spare = malloc(sizeof *spare))) exit(1);
    if ((spare->size = read(STDIN_FILENO, spare->bytes, MTU)) < 0) {
        if (errno != EAGAIN) exit(1);
        return 0;
    }
    if (drand48() < loss) return 1;
    spare->due_s = now_s() + delay_s;
    spare->next = NULL;
    *end = spare;
    end = &spare->next;
    spare = NULL;
    return 1;
}

static void deliver_what_is_due(void) {
    while (first && first->due_s <= now_s()) {
        struct packet *due = first;
        if (!(first = due->next)) end = &first;
        if (write(STDOUT_FILENO, due->bytes, due->size) < 0 && errno == EBADFD) exit(1);
        free(due);
    }
}

int main(int count, char **arguments) {
    if (count < 4) return 2;
    double delay_s = atof(arguments[1]), loss = atof(arguments[2]);
    struct pollfd watched[] = {{STDIN_FILENO, POLLIN, 0}, {atoi(arguments[3]), POLLIN, 0}};
    prctl(PR_SET_NAME, arguments[0]); /* It has no file to be named after. */
    srand48(getpid() ^ (long)(now_s() * 1e6));
    setpriority(PRIO_PROCESS, 0, URGENT); /* A real line is no longer when a processor is busy. */

    while (!watched[1].revents) {
        double wait_s = first ? first->due_s - now_s() : 0;
        if (wait_s < 0) wait_s = 0;
        struct timespec wait = {(time_t)wait_s, (long)((wait_s - (time_t)wait_s) * 1e9)};
        if (ppoll(watched, 2, first ? &wait : NULL, NULL) < 0 && errno != EINTR) return 1;
        for (int reads = 0; watched[0].revents && reads < READS_PER_TURN; reads++)
            if (!take(delay_s, loss)) break;
        deliver_what_is_due();
    }
    return 0;
}
