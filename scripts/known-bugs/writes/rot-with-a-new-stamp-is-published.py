#!/usr/bin/env python3
"""A file rots, is moved to another folder, and is shared by its new name alone. `share` publishes the rotten bytes. The
control names the old path too."""

import os

from harness import CONTROL, Studio, fill, main, system, why

ROT = b"""#include <string.h>
#include <sys/syscall.h>
long syscall(long, ...);
long pread64(int file, char *bytes, unsigned long length, long offset) {
    long read = syscall(SYS_pread64, file, bytes, length, offset);
    if (read == 5 && !memcmp(bytes, "sound", 5)) bytes[0] ^= 1;
    return read;
}"""


def test(s: Studio) -> tuple[bool, str]:
    system("cc", "-shared", "-fPIC", "-xc", s.local(ROT), "-o", s.top / "rot.so")
    show = fill(s.top / "show", {"sh/frame": b"sound", "sh/other": b"other"})
    s.ok("peer-1", "share", show, "--name", "show")
    (show / "sh/frame").rename(show / "take")
    os.environ["LD_PRELOAD"] = str(s.top / "rot.so")
    paths = ("--path", "take", *["--path", "sh/frame"] * CONTROL)
    done = s.run("peer-1", "share", show, "--name", "show", *paths)
    return done.returncode == 2, f"`share`: {why(done)} {done.stdout!r}"


main(test)
