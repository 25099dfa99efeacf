"""A viewer only lists a following link with `rclone lsl`, which sends HEAD. The movie then changes.

Its first download ever, by rclone in parts at a new pinned link, gets 428. The manual refuses that
only if the portal has sent other bytes of the path. Control: no listing. Needs rclone.
"""

import os

from harness import CONTROL, MIB, Studio, main, need, tool, why


def test(s: Studio) -> tuple[bool, str]:
    s.share({"cut.mov": os.urandom(8 * MIB)})
    s.portal()
    url, _ = s.link("--follow", "--reads", 1000)
    if not CONTROL:
        need(b"cut.mov" in tool("rclone", "lsl", "--http-url", url, ":http:").stdout, "no listing")
    movie, copy = os.urandom(8 * MIB), s.top / "copy.mov"
    s.share({"cut.mov": movie})
    url, _ = s.link("--reads", 1000)
    # By default rclone fetches in parts from about 250 MiB on.
    options = ["--multi-thread-cutoff=1M", "--retries=1", "--low-level-retries=1"]
    done = tool("rclone", "copyto", "--http-url", url, ":http:cut.mov", copy, *options)
    return done.returncode == 0 and copy.read_bytes() == movie, f"rclone: {why(done)}"


main(test)
