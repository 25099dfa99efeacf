// Scattered typical reads of the files 0 to 31: scatter FOLDER|URL THREADS READS ORIGINALS
//
// It prints the reads a second and the bytes that were wanted. The length, both ends and the middle
// of each read are compared with ORIGINALS, after the clock has stopped.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { FILES = 32, FILE_BYTES = 64 << 20, MIB = 1 << 20, HEAD_BYTES = 4096 };

struct read {
    int file, offset, length;
    char seen[3];
};

static struct read *reads;
static int threads, count, port, files[FILES];
static char prefix[256];

static void require(int holds, const char *what) {
    if (!holds) perror(what), exit(1);
}

static int between(int least, int most) { return least + random() % (most - least + 1); }

static int typical_length(void) {
    int kind = between(0, 99);
    if (kind < 25) return between(1, 4 << 10);
    if (kind < 90) return between(4 << 10, 32 << 10);
    return kind < 99 ? between(32 << 10, 256 << 10) : MIB;
}

static int place(const struct read *it, int sample) { return (it->length - 1L) * sample / 2; }

static void open_all(const char *folder) {
    for (int file = 0; file < FILES; file++) {
        char name[4096];
        snprintf(name, sizeof name, "%s/%d", folder, file);
        require((files[file] = open(name, O_RDONLY)) >= 0, name);
    }
}

// Gives the start of the body in `room`.
static char *get(int gateway, const struct read *it, char *room) {
    const char *form = "GET %s%d HTTP/1.1\r\nHost: 127.0.0.1\r\nIf-Match: *\r\nRange: bytes=%d-%d\r\n\r\n";
    int length = sprintf(room, form, prefix, it->file, it->offset, it->offset + it->length - 1);
    require(write(gateway, room, length) == length, "request");
    char *body = NULL;
    for (int got = 0; !body || room + got < body + it->length; got += length) {
        require((length = read(gateway, room + got, MIB + HEAD_BYTES - got)) > 0, "reply");
        require(!memcmp(room, "HTTP/1.1 206", 12), "status");
        if (!body && (body = memmem(room, got + length, "\r\n\r\n", 4))) body += 4;
    }
    return body;
}

static void *work(void *first) {
    char *room = malloc(MIB + HEAD_BYTES), *bytes = room;
    int gateway = socket(AF_INET, SOCK_STREAM, 0);
    struct sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    require(!port || !connect(gateway, (void *)&address, sizeof address), "connect");
    for (struct read *it = first; it < reads + count; it += threads) {
        if (port) bytes = get(gateway, it, room);
        else require(pread(files[it->file], room, it->length, it->offset) == it->length, "read");
        for (int sample = 0; sample < 3; sample++) it->seen[sample] = bytes[place(it, sample)];
    }
    return NULL;
}

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int words, char **word) {
    if (words != 5) return fputs("usage: scatter FOLDER|URL THREADS READS ORIGINALS\n", stderr), 2;
    if (sscanf(word[1], "http://127.0.0.1:%d%255s", &port, prefix) != 2) open_all(word[1]);
    threads = atoi(word[2]), count = atoi(word[3]), reads = calloc(count, sizeof *reads);
    long wanted = 0;
    srandom(now() * 1e3);
    for (struct read *it = reads; it < reads + count; it++) {
        wanted += it->length = typical_length();
        it->file = between(0, FILES - 1), it->offset = between(0, FILE_BYTES - it->length);
    }
    pthread_t all[threads];
    double began = now();
    for (int index = 0; index < threads; index++) pthread_create(all + index, NULL, work, reads + index);
    for (int index = 0; index < threads; index++) pthread_join(all[index], NULL);
    printf("%.0f %ld\n", count / (now() - began), wanted);
    open_all(word[4]);
    for (struct read *it = reads; it < reads + count; it++) {
        for (int sample = 0; sample < 3; sample++) {
            char byte;
            require(pread(files[it->file], &byte, 1, it->offset + place(it, sample)) == 1, "original");
            require(byte == it->seen[sample], "a wrong byte");
        }
    }
}
