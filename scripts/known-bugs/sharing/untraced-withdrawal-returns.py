#!/usr/bin/env python3
"""An owner withdraws files of which the group keeps no trace, and an earlier copy with no record is
then shared. One version leaves at most 4,096 traces, and those of release 0.5 left none.

No withdrawn file may return. In the control so few are withdrawn that each has a trace.
"""

import shutil

from harness import CONTROL, fill, main, need, why

WITHDRAWN = 4096 if CONTROL else 4097


def test(s):
    kept = {"a.exr": b"a" * 900}
    secrets = {f"secret/{it:04}": b"secret %d" % it for it in range(WITHDRAWN)}
    folder = fill(s.top / "show", kept | secrets)
    s.ok("peer-1", "share", folder, "--name", "show")
    # The traces are kept in the order of the paths, so the last file is the one that has none.
    last = max(secrets)
    copy = fill(s.top / "copy", kept | {last: secrets[last], "b.exr": b"new work"})
    shutil.rmtree(folder / "secret")
    s.ok("peer-1", "share", folder, "--name", "show", "--allow-shrink")

    def can_be_read():
        cap = s.grant("peer-1")
        need(s.cat(cap, "a.exr").returncode == 0, "the share cannot be read")
        return s.cat(cap, last).stdout == secrets[last]

    need(not can_be_read(), "the file was not withdrawn")
    done = s.run("peer-1", "share", copy, "--name", "show")
    if can_be_read():
        return False, f"`{last}` can be read again after {why(done)}"
    return True, f"`{last}` stays withdrawn after {why(done)}"


main(test, peers=1)
