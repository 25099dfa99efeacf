#!/usr/bin/env python3
"""An on-demand mirror must delete what it holds of a share from which it is dismissed.

After `revoke --holder --wait` a running mirror keeps the share's bytes until its next round, which
can be two minutes away. `mirror deny` and the removal of the owner do the same.

In the control `mirror remove` dismisses it.
"""

import os

from harness import Site, Verdict, main, need, within

MIB = 1 << 20


def trial(s: Site, control: bool) -> Verdict:
    s.group("nas", "cache")
    s.write("show", {"movie": os.urandom(4 * MIB)})
    s.share("nas", "show")
    s.ok("nas", "mirror", "add", "show", "--on-demand", "--to", "cache")
    cap = s.ok("nas", "grant", "show", "--to", "reader", "--reads", 100_000)

    def is_cached() -> bool:
        s.ok("reader", "cat", cap, "movie")
        return s.disk("cache/fetched") > 2 * MIB

    need(within(20, is_cached), "nothing was cached")
    # The appointment has just prompted the mirror, which may look once more for that reason.
    need(not within(3, lambda: s.disk("cache/fetched") < MIB), "the cache emptied by itself")
    if control:
        s.ok("nas", "mirror", "remove", "show", "--to", "cache")
    else:
        s.ok("nas", "revoke", "--holder", "cache", "--wait")
    is_deleted = within(30, lambda: s.disk("cache/fetched") < MIB)
    return is_deleted, f"the cache takes {s.disk('cache/fetched')} bytes"


main(trial)
