#!/usr/bin/env python3
"""A link runs out during `rclone copy`, and is topped up. `rclone copy --http-no-head` gets 428 for
the missing files, however often it lists their folder.

Control: the second copy sends HEADs.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    s.show(frames("shot", range(6)))
    s.spawn(s.line("agent-1", "portal", "--listen", f"{s.ip}:18080"), "portal")
    need(until(20, lambda: "http" in s.log("portal")), "no portal")
    link, copy = (
        s.json("peer-1", "link", "show", "--portal", "agent-1", "--reads", 2),
        s.top / "copy",
    )

    def rclone(*options: str) -> subprocess.CompletedProcess[bytes]:
        command = ["rclone", "copy", *options, "--http-url", link["url"], ":http:shot/", str(copy)]
        return subprocess.run(command, capture_output=True, timeout=25)

    rclone("--retries", "1")
    need(not list(copy.glob("*")), "the link did not run out")
    s.ok("peer-1", "top-up", link["id"], "--reads", 999)
    fetch = ["curl", "-fso", os.devnull, link["url"] + "shot/f.0000.exr"]
    need(until(20, lambda: subprocess.call(fetch) == 0), "no top-up")
    done = rclone(*[] if CONTROL else ["--http-no-head"])
    got = len(list(copy.glob("*")))
    return got == 6, f"{got} of 6 files, {why(done)}"


main(test, peers=1)
