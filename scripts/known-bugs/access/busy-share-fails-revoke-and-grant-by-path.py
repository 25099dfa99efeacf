#!/usr/bin/env python3
"""Beside a farm, `revoke --share --path` and `grant --path` fail with 6 on any device but the publisher.

Each looks its path up in the version that was newest a moment ago, and gives up if that is replaced.
The path is a link here, so a `revoke` that fails so leaves the grant of its target live.

`--control` has no farm.
"""

import itertools
import threading

from harness import CONTROL, Studio, Verdict, main, why

TRIES = 60


def test(s: Studio) -> Verdict:
    folder = s.receiving()
    (folder / "latest").symlink_to("plates")
    s.show({})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.ok("peer-1", "owners", "show", "--add", "agent-3")
    s.grant("peer-1", "--path", "latest")
    writer, numbers = s.writer(), itertools.count()

    def farm() -> None:
        while not CONTROL:
            s.put(writer, f"out/frame-{next(numbers)}", b"frame")

    for _ in range(3):
        threading.Thread(target=farm, daemon=True).start()
    grants, revocations, spared = [], [], 0
    for _ in range(TRIES):
        terms = "--to", "agent-1", "--path", "plates", "--reads", 9
        grants.append(s.run("agent-3", "grant", "show", *terms))
        target = s.ok("peer-1", "grant", "show", *terms)
        revocations.append(s.run("admin", "revoke", "--share", "show", "--path", "latest"))
        spared += s.status(target)["state"] != "revoked"
    grants, revocations = (
        [why(it) for it in all if it.returncode] for all in (grants, revocations)
    )
    saw = f"of {TRIES} each, {len(grants)} grants failed, and {len(revocations)} revocations"
    return not grants + revocations, f"{saw}, which spared {spared}: {grants[:1] + revocations[:1]}"


main(test, peers=2, agents=3)
