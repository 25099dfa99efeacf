#!/usr/bin/env python3
"""A job's folder adds a shot. The main folder, which lacks it, is copied to a new path and shared from there.

That must not drop the shot unasked. The control shares the main folder itself.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {f"{name}.exr": b"frame" for name in "abcd"})
    job = fill(s.top / "job", {"sh02/f1": b"first"})
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "share", job, "--name", "show", "--path", "sh02")
    if not CONTROL:
        s.system("cp", "-a", folder, s.top / "copy")
        folder = s.top / "copy"
    done = s.run("peer-1", "share", folder, "--name", "show")
    is_kept = s.cat(s.grant("peer-1"), "sh02/f1").returncode == 0
    return is_kept, f"`share`: {why(done)}; the shot is {'kept' if is_kept else 'gone'}"


main(test, peers=1)
