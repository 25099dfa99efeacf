#!/usr/bin/env python3
"""A copy that `get` made loses a file, is backed up, and is shared. The main folder puts the file back.

Sharing the backup must not delete it again. In the control the copy is made with `cp -a`.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {name: name.encode() for name in "abcd"})
    copy, backup = s.top / "copy", s.top / "backup"
    s.ok("peer-1", "share", folder, "--name", "show")
    if CONTROL:
        s.system("cp", "-a", folder, copy)
    else:
        cap = s.ok("peer-1", "grant", "show", "--to", "peer-1", "--reads", 99)
        s.ok("peer-1", "get", cap, copy)
    (copy / "a").unlink()
    s.system("cp", "-a", copy, backup)
    s.ok("peer-1", "share", copy, "--name", "show")
    s.ok("peer-1", "share", folder, "--name", "show", "--allow-revert")
    done = s.run("peer-1", "share", backup, "--name", "show")
    is_there = s.cat(s.grant("peer-1"), "a").stdout == b"a"
    return is_there, f"`share`: {why(done)}; the file is {'there' if is_there else 'gone'}"


main(test, peers=1)
