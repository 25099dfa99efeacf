#!/usr/bin/env python3
"""A former publisher serves a granted version from its working folder, and its store has no room for that. `mirror
verify` must fail, or the version must outlast the folder. In the control the store has room.
"""

import os
import shutil

from harness import CONTROL, fill, main, why


def test(s):
    s.mount(
        s.homes / "peer-1/mirrors", "-t", "tmpfs", "-o", f"size={64 if CONTROL else 2}m", "small"
    )
    show = fill(s.top / "show", {"master": os.urandom(4 << 20), "edit": b"one"})
    s.ok("peer-1", "share", show, "--name", "show")
    cap = s.grant("peer-1")
    s.ok("peer-1", "share", fill(show, {"note": b"two"}), "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    other = fill(s.top / "other", {"edit": b"one", "note": b"two"})
    s.ok("peer-2", "share", other, "--name", "show", "--allow-revert", "--allow-shrink", "--wait")
    verify = s.run("peer-1", "mirror", "verify", "show")
    shutil.rmtree(show)
    read = s.cat(cap, "master")
    saw = f"`mirror verify`: {why(verify)}; `cat` without the folder: {why(read)}"
    return verify.returncode == 6 or read.returncode == 0, saw


main(test, peers=2, mounts=True)
