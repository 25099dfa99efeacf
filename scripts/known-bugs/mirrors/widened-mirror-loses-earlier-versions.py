#!/usr/bin/env python3
"""A mirrored version must be grantable until it is pruned.

A whole mirror is narrowed by a slip, and widened again at once. It has lost no file, `mirror
verify` passes, and `versions` counts it for version 1. But `grant --version 1` exits 6.

In the control the mirror is dismissed and appointed again.
"""

from harness import Site, Verdict, main, said


def trial(s: Site, control: bool) -> Verdict:
    s.group("nas", "mirror")
    add = ("nas", "mirror", "add", "show", "--to", "mirror")
    for take in ("first", "second"):
        s.write("show", {"sh010/cut": take, "sh020/cut": "other"})
        s.share("nas", "show")
        s.ok(*add)
    if control:
        s.ok("nas", "mirror", "remove", "show", "--to", "mirror")
    else:
        s.ok(*add, "--path", "sh020")
    s.ok(*add)
    s.ok("nas", "mirror", "verify", "show")
    grant = s.run("nas", "grant", "show", "--version", 1, "--to", "reader", "--passes", 1)
    return grant.returncode == 0, said(grant)


main(trial)
