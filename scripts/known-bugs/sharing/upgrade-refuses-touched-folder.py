#!/usr/bin/env python3
"""A folder with two owners gets `chmod -R` and loses a file, between release 0.4 and its next `share`.

The home has no bases, as 0.4 kept none. The folder must not be refused. The control has no `chmod`.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {f"{name}.exr": b"frame" for name in "abcd"})
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    (s.homes / "peer-1/library/shares/show/bases").unlink()
    (folder / "a.exr").unlink()
    if not CONTROL:
        s.system("chmod", "-R", "g+w", folder)
    done = s.run("peer-1", "share", folder, "--name", "show")
    return done.returncode == 0, f"`share`: {why(done)}"


main(test, peers=2)
