#!/usr/bin/env python3
"""A holder follows a share through three changes, and its `log` lists them. The owner renews the capability, as is
advised after a peer's crash. `log` now lists none of them, and exits with 0. The control does not renew."""

from harness import CONTROL, Studio, main, said


def test(s: Studio) -> tuple[bool, str]:
    s.show({"comp.nk": b"0"})
    cap = s.grant("peer-1", "--follow")
    for take in 1, 2, 3:
        s.show({"comp.nk": b"take %d" % take})
    before = s.ok("agent-1", "log", "show")
    if not CONTROL:
        s.ok("peer-1", "renew", cap)
    done = s.run("agent-1", "log", "show")
    rows = len(done.stdout.splitlines())
    return rows >= len(
        before.splitlines()
    ) or b"renew" in done.stderr, f"{len(before.splitlines())} lines before, and then {said(done)}"


main(test)
