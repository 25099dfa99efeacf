#!/usr/bin/env python3
"""A file on tmpfs rots, and `share` publishes the rotten bytes. The control leaves the rot out."""

import os

from harness import CONTROL, Studio, fill, main, system, why

ROT = b"""#include <string.h>
#include <sys/syscall.h>
long syscall(long, ...);
static long rot(char *bytes, long read) {
    if (read == 5 && !memcmp(bytes, "sound", 5)) bytes[0] ^= 1;
    return read;
}
long read(int file, char *bytes, unsigned long length) {
    return rot(bytes, syscall(SYS_read, file, bytes, length));
}
long pread64(int file, char *bytes, unsigned long length, long offset) {
    return rot(bytes, syscall(SYS_pread64, file, bytes, length, offset));
}"""


def test(s: Studio) -> tuple[bool, str]:
    system("cc", "-shared", "-fPIC", "-xc", s.local(ROT), "-o", s.top / "rot.so")
    show = fill(s.top / "show", {"sh/frame": b"sound", "sh/other": b"other"})
    line = ("share", show, "--name", "show")
    sound = s.ok("peer-1", *line)
    if not CONTROL:
        os.environ["LD_PRELOAD"] = str(s.top / "rot.so")
    done = s.run("peer-1", *line)
    is_right = done.returncode == 2 or done.stdout.decode().strip() == sound
    return is_right, f"`share`: {why(done)} {done.stdout!r}, after {sound!r}"


main(test, in_memory=True)
