#!/usr/bin/env python3
"""A sole owner's only folder is replaced by an exact copy, as by a restore. A file is deleted in it and named with `--path`.

That must be published. The control keeps the folder. It needs a disk that keeps times of birth.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {f"sh1/{name}": b"frame" for name in "abcd"})
    s.ok("peer-1", "share", folder, "--name", "show")
    if not CONTROL:
        s.system("cp", "-a", folder.rename(s.top / "old"), folder)
    (folder / "sh1/b").unlink()
    done = s.run("peer-1", "share", folder, "--name", "show", "--path", "sh1/b")
    return done.returncode == 0, f"`share`: {why(done)}"


main(test, peers=1)
