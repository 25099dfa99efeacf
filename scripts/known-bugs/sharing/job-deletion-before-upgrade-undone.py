#!/usr/bin/env python3
"""A sole owner's job deletes a frame with `--path` under release 0.4. The main folder is then shared.

The home has no bases, as 0.4 kept none. The frame must not return. In the control the home keeps them.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {name: b"frame" for name in ["a", "b", "sh/good", "sh/bad"]})
    s.ok("peer-1", "share", folder, "--name", "show")
    job = fill(s.top / "job", {"sh/good": b"frame"})
    s.ok("peer-1", "share", job, "--name", "show", "--path", "sh")
    if not CONTROL:
        (s.homes / "peer-1/library/shares/show/bases").unlink()
    done = s.run("peer-1", "share", folder, "--name", "show")
    is_gone = s.cat(s.grant("peer-1"), "sh/bad").returncode == 3
    return is_gone, f"`share`: {why(done)}; the frame is {'gone' if is_gone else 'back'}"


main(test, peers=1)
