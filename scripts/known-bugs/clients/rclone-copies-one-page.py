#!/usr/bin/env python3
"""The delivery guide's `rclone copy` fetches a link to 2,010 frames. It exits with 0 after 2,000 of them.

Control: there are 2,000 frames.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    count = 2_000 if CONTROL else 2_010
    studio.share({f"plate.{it:04}.exr": b"%d" % it for it in range(count)})
    studio.spawn(studio.line("agent-2", "portal", "--listen", "127.0.0.1:8800"), "portal")
    need(until(20, lambda: "http" in studio.log("portal")), "no portal")
    url = studio.json("peer-1", "link", "show", "--portal", "agent-2", "--passes", 3)["url"]
    copy = studio.top / "copy"
    line = ["rclone", "copy", "--config", "/dev/null", "--http-url", url, ":http:", str(copy)]
    done = subprocess.run(line, capture_output=True)
    got = len(os.listdir(copy))
    return done.returncode != 0 or got == count, f"{got} of {count} frames, {why(done)}"


main(test)
