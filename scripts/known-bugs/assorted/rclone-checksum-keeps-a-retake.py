#!/usr/bin/env python3
"""A frame is replaced by one of the same size. `rclone sync --checksum` keeps the old one, says
nothing, and exits with 0.

Control: no `--checksum`.
"""

import os
import subprocess

from harness import CONTROL, Studio, fill, main, need, why


def test(s: Studio) -> tuple[bool, str]:
    s.show({"frame": b"new"})
    url, copy = s.gateway(s.count(99)), fill(s.top / "copy", {"frame": b"old"})
    os.utime(copy / "frame", (0, 0))
    remote = "--webdav-url", url, "--webdav-vendor", "owncloud", ":webdav:"
    options = [] if CONTROL else ["--checksum"]
    sync = ["rclone", "--config", "/dev/null", "sync", *options, *remote, str(copy)]
    done = subprocess.run(sync, capture_output=True, timeout=50)
    need(done.returncode == 0 or b"checksum" in done.stderr, why(done))
    got = (copy / "frame").read_bytes()
    return got == b"new" or bool(done.stderr), f"{why(done)} with {got!r}"


main(test)
