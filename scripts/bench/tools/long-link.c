// A long link, for kernels without netem: long-link ROUND_TRIP_MS MBIT_S
//
// It joins two new tun devices, `near0` and `far0`, so TCP runs from end to end. Each way queues
// one round trip's bytes, and drops what comes beyond that.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

struct packet {
    struct packet *next;
    double due;
    int length;
    char bytes[];
};

struct way {
    int from, to;
    // When the packets so far will have left, at the link's rate.
    double busy_until;
    struct packet *first, *last;
};

static double round_trip, bytes_per_second;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

// It carries segments of up to 64 KiB whole, so that the link takes little of a core.
static int make_device(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR};
    strcpy(request.ifr_name, name);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (device < 0 || ioctl(device, TUNSETIFF, &request) ||
        ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)) {
        perror("cannot make a tun device");
        exit(1);
    }
    return device;
}

static void take_packets(struct way *way) {
    char buffer[70000];
    for (int length; (length = read(way->from, buffer, sizeof buffer)) > 0;) {
        double time = now();
        if (way->busy_until < time) way->busy_until = time;
        if (way->busy_until - time > round_trip) continue;
        way->busy_until += length / bytes_per_second;
        struct packet *packet = malloc(sizeof *packet + length);
        *packet = (struct packet){.due = way->busy_until + round_trip / 2, .length = length};
        memcpy(packet->bytes, buffer, length);
        *(way->first ? &way->last->next : &way->first) = packet;
        way->last = packet;
    }
}

static void deliver_packets(struct way *way) {
    for (struct packet *packet; (packet = way->first) && packet->due <= now(); free(packet)) {
        // A device that is down loses the packet.
        (void)!write(way->to, packet->bytes, packet->length);
        way->first = packet->next;
    }
}

static void *carry(void *argument) {
    struct way *way = argument;
    prctl(PR_SET_TIMERSLACK, 1000);
    for (;;) {
        take_packets(way);
        deliver_packets(way);
        long wait = way->first ? (way->first->due - now()) * 1e9 : 1e9;
        struct timespec limit = {wait / 1000000000, wait % 1000000000};
        if (wait > 0) ppoll(&(struct pollfd){way->from, POLLIN, 0}, 1, &limit, NULL);
    }
}

int main(int count, char **words) {
    if (count != 3) return fputs("usage: long-link ROUND_TRIP_MS MBIT_S\n", stderr), 2;
    round_trip = atof(words[1]) / 1e3;
    bytes_per_second = atof(words[2]) * 1e6 / 8;
    int near = make_device("near0"), far = make_device("far0");
    struct way out = {.from = near, .to = far}, back = {.from = far, .to = near};
    puts("ready");
    fflush(stdout);
    pthread_t other;
    pthread_create(&other, NULL, carry, &back);
    carry(&out);
}
