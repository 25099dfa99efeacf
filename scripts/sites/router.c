// `router TABLE FD...` carries packets between tun devices, one for each site. Site k is 10.99.k.0/24.
// TABLE is a file of SITES x SITES links, which the scenario changes and reads while this runs.

#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { SITES = 8, BURST = 64, MAX_PACKET = 1 << 16 };
static const uint64_t SECOND = 1000000000;

// One direction. world.py has the same fields.
struct link {
    volatile uint64_t delay_ns, lost_in_a_million, bits_a_second, queue_ns, bytes_carried;
};

struct packet {
    struct packet *next;
    uint64_t due;
    ssize_t length;
    unsigned char bytes[];
};

struct queue {
    struct packet *first, *last;
    uint64_t busy_until;
};

static uint64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

// Drops the packet at random, or if the link's queue is full.
static void enqueue(struct link *link, struct queue *queue, unsigned char *bytes, ssize_t length) {
    uint64_t leaves = now(), rate = link->bits_a_second;
    if ((uint64_t)lrand48() % 1000000 < link->lost_in_a_million) return;
    if (rate) {
        if (queue->busy_until > leaves + link->queue_ns) return;
        if (queue->busy_until > leaves) leaves = queue->busy_until;
        queue->busy_until = leaves += length * 8 * SECOND / rate;
    }
    struct packet *packet = malloc(sizeof *packet + length);
    *packet = (struct packet){.due = leaves + link->delay_ns, .length = length};
    memcpy(packet->bytes, bytes, length);
    link->bytes_carried += length;
    *(queue->first ? &queue->last->next : &queue->first) = packet;
    queue->last = packet;
}

// Returns when the queue's next packet is due, or `latest`.
static uint64_t deliver(struct queue *queue, int device, uint64_t latest) {
    struct packet *packet;
    for (uint64_t time = now(); (packet = queue->first) && packet->due <= time; free(packet)) {
        (void)!write(device, packet->bytes, packet->length);
        queue->first = packet->next;
    }
    return packet && packet->due < latest ? packet->due : latest;
}

int main(int count, char **words) {
    static struct queue queues[SITES][SITES];
    static unsigned char bytes[MAX_PACKET];
    struct pollfd devices[SITES];
    int sites = count - 2;
    struct link (*links)[SITES] = mmap(0, SITES * sizeof *links, PROT_READ | PROT_WRITE,
                                       MAP_SHARED, open(words[1], O_RDWR), 0);
    if (links == MAP_FAILED || sites > SITES) return 1;
    prctl(PR_SET_TIMERSLACK, 1000);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    srand48(now());
    for (int site = 0; site < sites; site++) {
        devices[site] = (struct pollfd){.fd = atoi(words[site + 2]), .events = POLLIN};
        fcntl(devices[site].fd, F_SETFL, O_NONBLOCK);
    }
    for (;;) {
        uint64_t next = now() + SECOND / 10;
        for (int from = 0; from < sites; from++)
            for (int to = 0; to < sites; to++) next = deliver(&queues[from][to], devices[to].fd, next);
        uint64_t time = now();
        ppoll(devices, sites, &(struct timespec){.tv_nsec = next > time ? next - time : 0}, 0);
        for (int from = 0; from < sites; from++) {
            for (int turn = 0; devices[from].revents && turn < BURST; turn++) {
                ssize_t length = read(devices[from].fd, bytes, sizeof bytes);
                if (length < 20) break;
                int to = bytes[18];
                if (bytes[0] >> 4 == 4 && bytes[16] == 10 && bytes[17] == 99 && to < sites)
                    enqueue(&links[from][to], &queues[from][to], bytes, length);
            }
        }
    }
}
