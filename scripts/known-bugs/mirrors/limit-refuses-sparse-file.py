#!/usr/bin/env python3
"""`mirror allow --bytes` limits disk, so a copy that fits must be made.

A sparse file of 200 MiB takes a few blocks at the mirror. Under a limit of 50 MiB the mirror
copies nothing of the share, and `mirror add` exits 6.

In the control there is no limit, and the copy takes under 1 MiB.
"""

import os

from harness import Site, Verdict, main, said


def trial(s: Site, control: bool) -> Verdict:
    s.group("nas", "bob")
    s.write("show", {"image": "header", "note": "text"})
    os.truncate(s.root / "show/image", 200 << 20)
    s.share("bob", "show")
    if not control:
        s.ok("nas", "mirror", "allow", "bob", "--bytes", "50MiB")
    added = s.run("bob", "mirror", "add", "show", "--to", "nas")
    return added.returncode == 0, f"the store takes {s.disk('nas/mirrors')} bytes; {said(added)}"


main(trial)
