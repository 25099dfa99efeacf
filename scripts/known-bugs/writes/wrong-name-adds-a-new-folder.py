#!/usr/bin/env python3
"""A folder that was never shared is shared under another client's name. It has none of that share's files,
and is as large. In the control it has under half as much."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(8)})
    s.ok("peer-1", "share", show, "--name", "show")
    bids = {f"bids/{n}": b"offer %d" % n for n in range(1 if CONTROL else 8)}
    done = s.run("peer-1", "share", fill(s.top / "rival", bids), "--name", "show")
    got = s.newest("bids/0")
    return got != b"offer 0", f"`share`: {why(done)}; a reader gets {got!r}"


main(test)
