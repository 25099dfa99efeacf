#!/usr/bin/env python3
"""Grants pin 50 earlier versions, which only a silent peer holds. The publisher runs `revoke --path` for a
link, whose latest target it knows from its own catalog. The grant of that target is still live 10 s later.

Control: the peer answers.
"""

import signal

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"v1/plate": b"plate", "latest": "v1"})
    for number in range(50):
        studio.share({f"other/{number}": b"other"})
        studio.grant("--path", "other")
    studio.ok("peer-1", "owners", "show", "--add", "peer-2")
    own = studio.ok("peer-2", "grant", "show", "--to", "peer-2", "--passes", 1)
    studio.ok("peer-2", "get", own, studio.top / "copy")
    studio.ok("peer-2", "revoke", own, "--wait")
    studio.ok("peer-2", "share", fill(studio.top / "copy", {"new": b"new"}), "--name", "show")
    cap = studio.ok("peer-2", "grant", "show", "--to", "agent-1", "--path", "v1", "--reads", 9_999)
    nodes = json.loads((studio.homes / "cluster.json").read_text())["nodes"]
    if not CONTROL:
        os.kill(next(it["pid"] for it in nodes if it["name"] == "peer-1"), signal.SIGSTOP)
    studio.spawn(studio.line("peer-2", "revoke", "--share", "show", "--path", "latest"), "revoke")
    has_ended = until(10, lambda: studio.json("admin", "show", cap)["state"] != "live")
    return has_ended, "the grant has ended" if has_ended else "the grant is live after 10 s"


main(test, peers=2)
