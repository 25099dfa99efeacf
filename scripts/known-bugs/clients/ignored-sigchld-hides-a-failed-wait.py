#!/usr/bin/env python3
"""A dispatcher ignores SIGCHLD, so Python takes every command's exit code for 0. A peer with units of a loan
is paused, and `revoke --wait` fails. `countdown.delegate(wait=True)` ends as if nothing could be served.

Control: SIGCHLD is left as it is.
"""

import signal

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate.exr": b"x" * 20 * MIB})
    cap = studio.grant()
    studio.python()
    import countdown

    nodes = json.loads((studio.homes / "cluster.json").read_text())["nodes"]
    peer = next(it["pid"] for it in nodes if it["name"] == "peer-1")
    try:
        with countdown.delegate(cap, "agent-2", reads=1000, wait=True) as job:
            studio.ok("agent-2", "mount", job, studio.top / "mount")
            (studio.top / "mount/plate.exr").read_bytes()
            os.kill(peer, signal.SIGSTOP)
            need(studio.json("agent-1", "show", job)["outstanding"], "the peer has no units")
            signal.signal(signal.SIGCHLD, signal.SIG_DFL if CONTROL else signal.SIG_IGN)
    except countdown.UnavailableError as error:
        return True, f"the block raised {error!r}"
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    left = studio.json("agent-1", "show", job)["outstanding"]
    return not left, f"the block ended with no error, and {left} units outstanding"


main(test)
