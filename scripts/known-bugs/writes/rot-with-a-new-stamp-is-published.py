#!/usr/bin/env python3
"""A file rots, and is given another mode. `share` publishes the rotten bytes. The control leaves
its mode alone."""

import os

from harness import CONTROL, Studio, fill, main, why

ROT = b"""#include <string.h>
#include <sys/syscall.h>
long syscall(long, ...);
long pread64(int file, char *bytes, unsigned long length, long offset) {
    long read = syscall(SYS_pread64, file, bytes, length, offset);
    if (read == 5 && !memcmp(bytes, "sound", 5)) bytes[0] ^= 1;
    return read;
}"""


def test(s: Studio) -> tuple[bool, str]:
    s.system("cc", "-shared", "-fPIC", "-xc", s.local(ROT), "-o", s.top / "rot.so")
    show = fill(s.top / "show", {"frame": b"sound"})
    s.ok("peer-1", "share", show, "--name", "show")
    if not CONTROL:
        (show / "frame").chmod(0o600)
    os.environ["LD_PRELOAD"] = str(s.top / "rot.so")
    done = s.run("peer-1", "share", show, "--name", "show")
    return b"version 2" not in done.stdout, f"`share`: {why(done)} {done.stdout!r}"


main(test, peers=1)
