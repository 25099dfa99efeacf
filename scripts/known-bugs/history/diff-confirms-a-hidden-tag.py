#!/usr/bin/env python3
"""A vendor follows only `plates`. The owner publishes a version that changes only `bids`, and tags it. The vendor's
`log` rightly hides both. But `diff show TAG` exits with 0 and gives that version's number, date and hash, and exits
with 3 for a tag that does not exist. A holder is to see only the versions that changed its paths, and their tags.
In the control the tag is made before the grant."""

from harness import CONTROL, Studio, main, said
from harness.studio_steps import add_mirror


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    add_mirror(s)
    if not CONTROL:
        s.grant("peer-1", "--follow", "--path", "plates")
    s.show({"bids/rival": b"400"})
    s.ok("peer-1", "tag", "show", "rival-bid")
    s.show({"plates/1": b"a fix"})
    if CONTROL:
        s.grant("peer-1", "--follow", "--path", "plates")
    true, false = (
        s.run("agent-1", "--json", "diff", "show", it) for it in ("rival-bid", "no-such-tag")
    )
    return (
        true.returncode == false.returncode,
        f"a true guess: {said(true)}; a false one: exit {false.returncode}",
    )


main(test, peers=2)
