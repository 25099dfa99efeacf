#!/usr/bin/env python3
"""rclone has copied a link whole. A second `rclone copy --multi-thread-cutoff 64M` runs out of reads
after the listing, and empties the files that the first one fetched.

Control: the link has enough reads.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    files = frames("shot", range(6))
    s.show(files)
    s.spawn(s.line("agent-1", "portal", "--listen", f"{s.ip}:18080"), "portal")
    need(until(20, lambda: "http" in s.log("portal")), "no portal")
    copy = s.top / "copy"

    def rclone(reads: int) -> int:
        url = s.json("peer-1", "link", "show", "--portal", "agent-1", "--reads", reads)["url"]
        options = "--multi-thread-cutoff", "64M", "--retries", "1", "--http-url", url
        command = ["rclone", "copy", *options, ":http:shot/", str(copy / "shot")]
        return subprocess.run(command, capture_output=True, timeout=25).returncode

    def spoiled() -> list[str]:
        return [name for name, data in files.items() if (copy / name).read_bytes() != data]

    need(rclone(99) == 0 and len(list(copy.glob("*/*"))) == 6 and not spoiled(), "no first copy")
    code = rclone(99 if CONTROL else 2)
    return not spoiled(), f"exit {code}, and {len(spoiled())} of 6 good files are spoiled"


main(test, peers=1)
