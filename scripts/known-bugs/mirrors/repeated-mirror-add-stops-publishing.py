#!/usr/bin/env python3
"""Repeating another owner's `mirror add` must not stop that owner's work.

A peer mirrors Ann's share with no limit, and allows Bob 1 MiB. Bob, a second owner, repeats her
`mirror add`, which exits 0. The whole copy is then charged to Bob, and Ann's next `share`
publishes nothing.

In the control Bob does not repeat it.
"""

import os

from harness import Site, Verdict, main, said


def trial(s: Site, control: bool) -> Verdict:
    s.group("nas", "ann", "bob")
    s.write("show", {"movie": os.urandom(4 << 20)})
    s.share("ann", "show")
    s.ok("nas", "mirror", "allow", "bob", "--bytes", "1MiB")
    s.ok("ann", "mirror", "add", "show", "--to", "nas")
    s.ok("ann", "owners", "show", "--add", "bob")
    if not control:
        s.run("bob", "mirror", "add", "show", "--to", "nas")
    s.write("show", {"note": "new"})
    shared = s.run("ann", "share", s.root / "show", "--name", "show", "--wait")
    return shared.returncode == 0, said(shared)


main(trial)
