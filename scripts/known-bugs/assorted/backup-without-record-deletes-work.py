#!/usr/bin/env python3
"""A backup with no record is put back with rsync --delete. A later file must stay in the share. The control backs up the record too."""

from harness import *


def test(s):
    folder = s.show(frames("plates", range(9)))
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.system("rsync", "-a", *([] if CONTROL else ["--exclude=.*"]), f"{folder}/", s.top / "backup")
    time.sleep(1.1)
    s.ok("peer-1", "share", fill(folder, {"later": b"work"}), "--name", "show", "--wait")
    s.system("rsync", "-a", "--delete", f"{s.top}/backup/", folder)
    done, got = s.share("peer-1", folder), s.newest("later")
    return (
        got.stdout == b"work",
        f"`share` exited {done.returncode}, and the later file gives {why(got)}",
    )


main(test, peers=2)
