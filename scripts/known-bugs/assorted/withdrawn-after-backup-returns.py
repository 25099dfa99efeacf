#!/usr/bin/env python3
"""After the backup Ann publishes a bid and withdraws it. Bob had copied the folder meanwhile.

The group is restored while Ann's machine is off, and Bob shares as the errors advise. The bid must stay out.
In the control her machine runs."""

from harness import CONTROL, fill, frames, main


def test(s):
    ann, bob = fill(s.top / "ann", frames("plates", range(9))), s.top / "bob"
    s.ok("peer-1", "share", ann, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    s.system("cp", "-a", ann, bob)
    s.ok("peer-2", "share", fill(bob, {"notes": b"by Bob"}), "--name", "show")
    s.ok("peer-1", "share", fill(ann, {"more": b"by Ann"}), "--name", "show", "--wait")
    s.ok("admin", "grantor", "backup", s.top / "backup")
    s.stop("peer-2")
    s.ok(
        "peer-1",
        "share",
        fill(ann, {"bid.pdf": b"private"}),
        "--name",
        "show",
        "--allow-unmirrored",
    )
    s.system("cp", "-a", ann / "bid.pdf", bob)
    (ann / "bid.pdf").unlink()
    s.ok("peer-1", "share", ann, "--name", "show", "--allow-unmirrored")
    s.restore(s.top / "backup", ["agent-1", "peer-2", *(["peer-1"] if CONTROL else [])])
    done = s.share("peer-2", bob)
    if b"--allow-exposure" in done.stderr:
        done = s.share("peer-2", bob, "--allow-exposure")
    got = b"" if done.returncode else s.newest("bid.pdf", "peer-2").stdout
    return not got, f"`share` exited {done.returncode}, and a holder reads {got!r}"


main(test, peers=2)
