// Reads files whole, 128 KiB at a time: read-files THREADS FILE...
//
// Threads take the next file in turn, or share a single file in equal stretches. If ORIGINALS
// names a folder, every byte is compared with the file of the same name there.
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

enum { PIECE_BYTES = 128 << 10 };

static char **names;
static int files, stretches, originals = -1;
static atomic_int next;

static void fail(const char *name) {
    perror(name);
    exit(1);
}

static void read_stretch(const char *name, int stretch) {
    char piece[PIECE_BYTES], expected[PIECE_BYTES];
    struct stat status;
    int file = open(name, O_RDONLY);
    if (file < 0 || fstat(file, &status)) fail(name);
    int original = originals < 0 ? -1 : openat(originals, name, O_RDONLY);
    long each = status.st_size / stretches, at = each * stretch, length = 1;
    for (long end = stretch + 1 < stretches ? at + each : LONG_MAX; at < end && length; at += length) {
        if ((length = pread(file, piece, PIECE_BYTES, at)) < 0) fail(name);
        if (originals >= 0 && (pread(original, expected, PIECE_BYTES, at) != length ||
                               memcmp(piece, expected, length))) {
            fprintf(stderr, "%s has wrong bytes from %ld on\n", name, at);
            exit(1);
        }
    }
    if (original >= 0) close(original);
    close(file);
}

static void *work(void *unused) {
    for (int job; (job = next++) < files * stretches;) {
        read_stretch(names[job / stretches], job % stretches);
    }
    return unused;
}

int main(int count, char **words) {
    if (count < 3) return fputs("usage: read-files THREADS FILE...\n", stderr), 2;
    int threads = atoi(words[1]);
    names = words + 2, files = count - 2, stretches = files == 1 ? threads : 1;
    const char *folder = getenv("ORIGINALS");
    if (folder && (originals = open(folder, O_RDONLY)) < 0) fail(folder);
    pthread_t all[threads];
    for (int index = 0; index < threads; index++) pthread_create(all + index, NULL, work, NULL);
    for (int index = 0; index < threads; index++) pthread_join(all[index], NULL);
}
