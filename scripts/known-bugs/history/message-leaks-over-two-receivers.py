#!/usr/bin/env python3
"""Two owners each receive a part of a share. An artist submits one change in each part, with a message about the
bids. A vendor holds only `plates`, and its `log` shows that message. A holder is to see a message only if it holds
all that the delivery changed. In the control one owner receives both parts."""

from harness import CONTROL, Studio, fill, main

MESSAGE = "cut the vendor's rate to 400 a day"


def test(s: Studio) -> tuple[bool, str]:
    s.show({"plates/1": b"a plate", "bids/vendor": b"500"})
    if CONTROL:
        s.ok("peer-1", "receive", "show")
    else:
        s.ok("peer-1", "receive", "show", "--path", "plates")
        copy = s.second_owner()
        s.ok("peer-2", "receive", "show", "--path", "bids", "--folder", copy)
    s.grant("peer-1", "--follow", "--path", "plates")
    s.ok("peer-1", "grant", "show", "--to", "agent-2", "--edit", "--reads", 100, "--writes", 100)
    s.ok("agent-2", "get", "show", s.top / "artist", "--delete")
    s.ok(
        "agent-2",
        "submit",
        fill(s.top / "artist", {"plates/1": b"a fix", "bids/vendor": b"400"}),
        "-m",
        MESSAGE,
    )
    log = s.ok("agent-1", "log", "show")
    return MESSAGE not in log, f"the vendor's `log`: {log!r}"


main(test, peers=2)
