#!/usr/bin/env python3
"""A node runs `put CAP /proc/version`, to record where a frame was made. `put` exits with 0, and an empty
file is published.

Control: a copy of that file is put.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate": b"plate"})
    source = Path("/proc/version")
    content = source.read_bytes()
    if CONTROL:
        source = fill(studio.top, {"copy": content}) / "copy"
    done = studio.run("agent-1", "put", studio.writer(), source, "--path", "host.txt")
    got = studio.published("host.txt")
    return got == (
        None if done.returncode else content
    ), f"{why(done)}, and a reader gets {got!r:.30}"


main(test)
