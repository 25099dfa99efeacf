#!/usr/bin/env python3
"""A copy's folder has a default ACL that lets a colleague read. The user closes one file with `setfacl -b`
and `chmod 640`. After `get --delete`, the colleague can read its new version.

Control: the user removes the entry with `setfacl -x`, which leaves the file an ACL.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    def read_as_another(path: Path) -> bytes:
        line = ["cat", str(path)]
        return subprocess.run(
            line, user=1234, group=1234, extra_groups=[], capture_output=True
        ).stdout

    studio.top.chmod(0o755)
    studio.share({"bid": b"first"})
    cap, copy = studio.grant("--follow"), studio.top / "copy"
    copy.mkdir(0o755)
    subprocess.run(["setfacl", "-d", "-m", "u:1234:rx", copy], check=True)
    studio.ok("agent-1", "get", cap, copy)
    subprocess.run(
        ["setfacl", *(["-x", "u:1234"] if CONTROL else ["-b"]), copy / "bid"], check=True
    )
    (copy / "bid").chmod(0o640)
    need(not read_as_another(copy / "bid"), "the file is not closed")
    studio.share({"bid": b"second"})
    studio.ok("agent-1", "get", cap, copy, "--delete")
    got = read_as_another(copy / "bid")
    return not got, f"the colleague reads {got!r}"


main(test)
