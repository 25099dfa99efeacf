#!/usr/bin/env python3
"""Last night's copy of a folder, made without its hidden record, is put back with `cp -a backup/* show/`.

Another owner has fixed a file since, and this folder had fetched that fix. The fix must stay.
In the control the record is put back too."""

from harness import CONTROL, fill, frames, main


def test(s):
    ann = fill(s.top / "ann", frames("plates", range(5)) | {"cut.edl": b"first cut"})
    s.ok("peer-1", "share", ann, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    bob, backup = s.top / "bob", s.top / "backup"
    s.system("cp", "-a", ann, bob)
    s.system("cp", "-a", fill(ann, {"cut.edl": b"an old draft"}), backup)
    s.ok("peer-2", "share", fill(bob, {"cut.edl": b"the final cut"}), "--name", "show", "--wait")
    s.system("cp", "-a", bob / "cut.edl", ann)
    s.ok("peer-1", "share", ann, "--name", "show")
    if CONTROL:
        s.system("rsync", "-aI", "--delete", f"{backup}/", ann)
    else:
        s.system("cp", "-a", backup / "plates", backup / "cut.edl", ann)
    done = s.share("peer-1", ann)
    got = s.newest("cut.edl").stdout
    return (
        got == b"the final cut",
        f"`share` exited {done.returncode}, and the newest cut is {got!r}",
    )


main(test)
