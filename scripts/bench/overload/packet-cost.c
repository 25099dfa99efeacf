// LD_PRELOAD for the benchmark beside it. Pins the lab's serving peers, plain servers and grantors to their cores, and makes each
// server burn PACKET_US of processor time for each TCP segment that it sends or receives, acknowledgments included. Grantors burn GRANTOR_PACKET_US.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { SOCKETS = 65536 };
static long cost_ns;
static unsigned charged[SOCKETS];

static void pin(const char *variable) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (char *at = getenv(variable); at && *at; at += *at == ',') CPU_SET(strtol(at, &at, 10), &set);
  sched_setaffinity(0, sizeof set, &set);
}

__attribute__((constructor)) static void begin(int count, char **words) {
  for (int i = 1; i < count; i++) {
    if (!strcmp(words[i], "grantor")) {
      cost_ns = 1000 * atof(getenv("GRANTOR_PACKET_US"));
      return pin("GRANTOR_CORES");
    }
    if (strcmp(words[i], "serve") && strcmp(words[i], "plain")) continue;
    pin(strcmp(words[i], "plain") ? "ALL_CORES" : "SERVER_CORES");
    cost_ns = 1000 * atof(getenv("PACKET_US"));
    return;
  }
}

static long now(void) {
  struct timespec it;
  clock_gettime(CLOCK_MONOTONIC, &it);
  return it.tv_sec * 1000000000L + it.tv_nsec;
}

// Time during which the thread was off its core does not count.
__attribute__((noinline)) void burn_for_packets(long left) {
  for (long last = now(); left > 0;) {
    for (volatile int i = 0; i < 300; i++) {}
    long at = now();
    left -= at - last < 5000 ? at - last : 0;
    last = at;
  }
}

static long charge(int socket, long result) {
  struct tcp_info info;
  socklen_t size = sizeof info;
  if (!cost_ns || result <= 0 || socket >= SOCKETS) return result;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size)) return result;
  unsigned total = info.tcpi_segs_in + info.tcpi_segs_out;
  int fresh = total - __atomic_exchange_n(&charged[socket], total, __ATOMIC_RELAXED);
  if (fresh > 0) {
    burn_for_packets(fresh * cost_ns);
  }
  return result;
}

static void opened(int socket) {
  if (!cost_ns || socket < 0 || socket >= SOCKETS) return;
  charged[socket] = 0;
}

#define REAL(name) ({ static typeof(name) *real; real ?: (real = dlsym(RTLD_NEXT, #name)); })
ssize_t send(int s, const void *b, size_t n, int f) { return charge(s, REAL(send)(s, b, n, f)); }
ssize_t recv(int s, void *b, size_t n, int f) { return charge(s, REAL(recv)(s, b, n, f)); }
ssize_t sendmsg(int s, const struct msghdr *m, int f) { return charge(s, REAL(sendmsg)(s, m, f)); }
ssize_t writev(int s, const struct iovec *v, int n) { return charge(s, REAL(writev)(s, v, n)); }
int connect(int s, __CONST_SOCKADDR_ARG a, socklen_t n) { opened(s); return REAL(connect)(s, a, n); }
int accept4(int s, __SOCKADDR_ARG a, socklen_t *n, int f) {
  int new = REAL(accept4)(s, a, n, f);
  opened(new);
  return new;
}
