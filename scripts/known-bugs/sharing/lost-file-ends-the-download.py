#!/usr/bin/env python3
"""One frame is deleted before the mirror has it, and the publisher goes off. `get` must still bring
the frames that the mirror has. In the control the publisher stays on.
"""

from harness import CONTROL, fill, main, need, until, why

FRAMES = 1500


def test(s):
    folder = fill(s.top / "show", {"notes": b"notes"})
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.stop("peer-1")
    fill(folder, {f"shot/{it:04}": b"%d" % it for it in range(FRAMES)})
    s.ok("peer-1", "share", folder, "--name", "show")
    cap = s.grant("peer-1")
    (folder / "shot/0004").unlink()
    s.start("peer-1")
    last = s.homes / f"peer-2/mirrors/show/newest/shot/{FRAMES - 1}"
    need(until(60, last.exists), "the mirror did not copy the other frames")
    if not CONTROL:
        s.stop("peer-1")
    done = s.run("agent-1", "get", cap, s.top / "copy")
    arrived = len(list((s.top / "copy/shot").glob("[0-9]*")))
    return arrived == FRAMES - 1, f"{arrived} of {FRAMES - 1} frames arrived: {why(done)}"


main(test, peers=2)
