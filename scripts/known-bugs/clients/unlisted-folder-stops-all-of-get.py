#!/usr/bin/env python3
"""The publisher is off, and a mirror has `sh010`. `get` exits 6 and brings nothing, though docs/get.md says
that a file on no running peer stops no other. It cannot list `sh020`, and gives up before it fetches.

Control: the file that no peer has is in the top folder, which the mirror lists.
"""

import signal

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"sh010/plate.exr": b"10", "plate.exr" if CONTROL else "sh020/plate.exr": b"20"})
    studio.ok("peer-1", "mirror", "add", "show", "--to", "peer-2", "--path", "sh010")
    cap = studio.grant()
    nodes = json.loads((studio.homes / "cluster.json").read_text())["nodes"]
    publisher = next(it["pid"] for it in nodes if it["name"] == "peer-1")
    os.kill(publisher, signal.SIGTERM)
    need(until(30, lambda: not os.path.exists(f"/proc/{publisher}/exe")), "the publisher runs on")
    need(studio.ok("agent-1", "cat", cap, "sh010/plate.exr") == "10", "the mirror does not serve")
    done = studio.run("agent-1", "get", cap, studio.top / "copy")
    has_come = (studio.top / "copy/sh010/plate.exr").exists()
    return has_come, f"the mirrored file has come: {has_come}; {why(done)}"


main(test, peers=2)
