#!/usr/bin/env python3
"""A link's count runs out just after rclone has listed a folder. The delivery guide's `rclone copy` skips
the files, says nothing, and exits with 0. Several small counts are tried.

Control: the counts are large enough.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({f"delivery/{it}": it.encode() for it in ("cut", "mix", "notes")})
    studio.spawn(studio.line("agent-2", "portal", "--listen", "127.0.0.1:8800"), "portal")
    need(until(20, lambda: "http" in studio.log("portal")), "no portal")
    for reads in range(100, 103) if CONTROL else range(2, 6):
        options = "--portal", "agent-2", "--path", "delivery", "--reads", reads
        url, copy = studio.json("peer-1", "link", "show", *options)["url"], studio.top / str(reads)
        line = ["rclone", "copy", "--config", "/dev/null", "--http-url", url, ":http:", str(copy)]
        done = subprocess.run(line, capture_output=True)
        got = len(list(copy.glob("delivery/*")))
        if done.returncode == 0 and got < 3:
            return False, f"with {reads} reads, {got} of 3 files, {why(done)}"
    return True, "rclone succeeds only with every file"


main(test)
