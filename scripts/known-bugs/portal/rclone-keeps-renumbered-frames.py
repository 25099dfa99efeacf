#!/usr/bin/env python3
"""A client has copied a shot from a link, with the guide's rclone. The owner renumbers its frames by one, and sends a new link.

The frames have one size, and were written in one second, as uncompressed plates are when they are copied in.
rclone's repeat exits with 0, and keeps every old frame. The portal knows that it has sent other bytes at those names.

Control: the links follow the share.
"""

import os
import subprocess

from harness import CONTROL, Studio, fill, main, need, until

RCLONE = "rclone copy --config /dev/null --webdav-vendor owncloud --multi-thread-streams 0 :webdav:"


def test(s: Studio) -> tuple[bool, str]:
    def deliver() -> int:
        s.show({})
        url = s.json("peer-1", *link)["url"]
        return subprocess.run(
            [*RCLONE.split(), copy, "--webdav-url", url], capture_output=True
        ).returncode

    shot, copy = s.top / "show/sh010", s.top / "copy"
    fill(shot, {f"f.{it}.dpx": b"picture %d" % it for it in range(1, 10)})
    for frame in shot.iterdir():
        os.utime(frame, (1_790_000_000, 1_790_000_000))
    s.show({})
    s.spawn(s.line("agent-2", "portal", "--listen", "127.0.0.1:8099"), "portal")
    link = "link", "show", "--portal", "agent-2", "--reads", 1000, *["--follow"] * CONTROL
    until(20, lambda: not s.run("peer-1", *link).returncode)
    need(not deliver(), "no first copy")

    for number in range(1, 10):
        (shot / f"f.{number}.dpx").rename(shot / f"f.{number - 1}.dpx")
    code = deliver()
    wrong = [
        it.name
        for it in shot.iterdir()
        if (copy / "sh010" / it.name).read_bytes() != it.read_bytes()
    ]
    return bool(
        code
    ) or not wrong, f"rclone exits {code}, and {len(wrong)} of 9 frames have old bytes"


main(test)
