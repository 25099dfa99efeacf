#!/usr/bin/env python3
"""A portal stops just after rclone has listed a folder. `rclone copy` skips the files, and exits 0.

Control: rclone has `--http-no-head`.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    s.show({"cut": b"cut", "mix": b"mix"})
    portal = s.spawn(s.line("agent-1", "portal", "--listen", f"{s.ip}:18080"), "portal")
    need(until(20, lambda: "http" in s.log("portal")), "no portal")
    url = s.json("peer-1", "link", "show", "--portal", "agent-1", "--reads", 99)["url"]
    # The pause after each request leaves time for the kill.
    options = ["--tpslimit", 0.2, "--retries", 1, "--dump", "bodies", "--http-url", url]
    options += ["--low-level-retries", 1, *["--http-no-head"] * CONTROL]
    rclone = s.spawn(["rclone", "copy", *options, ":http:", s.top / "copy"], "rclone")
    need(until(20, lambda: "mix" in s.log("rclone")), "no listing")
    portal.kill()
    code, got = rclone.wait(60), len(list(s.top.glob("copy/*")))
    return code != 0 or got == 2, f"exit {code} with {got} of 2 files"


main(test, peers=1)
