#!/usr/bin/env python3
"""Root without `CAP_LEASE` keeps a user's copy with `get --delete --replace`. A file that this has
itself written leaves the share. The next run leaves it in the copy, and exits 0.

Control: the copy's files are root's.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    show, copy = s.show({"cut": b"1", "a": b"plate a", "b": b"plate b"}), s.top / "copy"
    get = s.line("agent-1", "get", s.grant("peer-1", "--follow"), copy, "--delete", "--replace")
    s.system(*NO_LEASE, *get)
    if not CONTROL:
        os.chown(copy / "cut", 61002, 61002)
    s.show({"cut": b"22"})
    s.system(*NO_LEASE, *get)
    need((copy / "cut").read_bytes() == b"22", "no update")
    (show / "cut").unlink()
    s.show({})
    done = subprocess.run([*NO_LEASE, *get], capture_output=True)
    return not (copy / "cut").exists(), f"the copy has {sorted(os.listdir(copy))}, {why(done)}"


main(test, peers=1)
