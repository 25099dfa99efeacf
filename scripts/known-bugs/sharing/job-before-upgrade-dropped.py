#!/usr/bin/env python3
"""A sole owner's job adds a shot with `--path` under release 0.4. The main folder is then shared.

The home has no bases, as 0.4 kept none. The shot must stay. In the control the home keeps them.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {f"{name}.exr": b"plate" for name in "abcd"})
    s.ok("peer-1", "share", folder, "--name", "show")
    job = fill(s.top / "job", {"sh02/f.exr": b"frame"})
    s.ok("peer-1", "share", job, "--name", "show", "--path", "sh02")
    if not CONTROL:
        (s.homes / "peer-1/library/shares/show/bases").unlink()
    done = s.run("peer-1", "share", folder, "--name", "show")
    got = s.cat(s.grant("peer-1"), "sh02/f.exr").stdout
    return got == b"frame", f"`share`: {why(done)}; the job's frame is {got!r}"


main(test, peers=1)
