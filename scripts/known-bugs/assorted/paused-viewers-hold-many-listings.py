#!/usr/bin/env python3
"""A link has a wide range of frames. Viewers pause in its checksums, and the next one gets no answer.

Control: each viewer hangs up.
"""

import socket

from harness import CONTROL, IP, Studio, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    stem = "p" * 240
    s.show({f"{stem}.{it:06d}.exr": b"" for it in range(10_000)})
    s.spawn(s.line("agent-1", "portal", "--listen", f"{IP}:18080"), "portal")
    need(until(20, lambda: "http" in s.log("portal")), "no portal")
    options = "--portal", "agent-1", "--reads", 9999, "--path", f"{stem}.######.exr@0-999999"
    secret = s.json("peer-1", "link", "show", *options)["url"].split("/")[-2]
    viewers = []
    for _ in range(30):
        viewers.append(viewer := socket.create_connection((IP, 18080), timeout=8))
        viewer.sendall(f"GET /{secret}/?b3sums HTTP/1.1\r\nHost: x\r\n\r\n".encode())
        try:
            need(viewer.recv(12).endswith(b"200"), "a refusal")
        except TimeoutError:
            return False, f"viewer {len(viewers)} has no answer after 8 s"
        if CONTROL:
            viewer.close()
    return True, "all 30 viewers were answered"


main(test)
