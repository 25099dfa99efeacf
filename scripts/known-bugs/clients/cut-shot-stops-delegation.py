#!/usr/bin/env python3
"""A following grant covers two shots, and the owner cuts one. The holder's `delegate --passes` exits with 3.

Control: the owner cuts a shot that was not granted.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({f"sh0{it}0/plate": b"plate %d" % it for it in range(1, 7)})
    cap = studio.grant("--follow", "--path", "sh010", "sh020")
    studio.share({"sh030" if CONTROL else "sh020": None})
    studio.ok("agent-1", "get", cap, studio.top / "copy")
    done = studio.run("agent-1", "delegate", cap, "--to", "agent-2", "--passes", 1)
    return done.returncode == 0, f"`get` works; `delegate --passes`: {why(done)}"


main(test)
