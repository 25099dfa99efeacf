#!/usr/bin/env python3
"""`revoke --share --path` ends the look-ups of other commands, whatever paths those are about.

An administrator revokes 40 shots, four at a time, while a second owner grants another folder. A look-up
is a grant of the whole share, so each revocation ends it. Revocations exit with 6, and spare a link's
target. Grants exit with 4, and tell an owner to "ask its issuer".

`--control` runs one command at a time.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Studio, Verdict, main, why

SHOTS = [f"shot-{it}x" for it in range(40)]


def test(s: Studio) -> Verdict:
    folder = s.show({f"{it}/plate": b"plate" for it in [*SHOTS, "other"]})
    for shot in SHOTS:
        (folder / f"latest-{shot}").symlink_to(shot)
    s.show({})
    s.ok("peer-1", "owners", "show", "--add", "agent-2")
    s.grant("peer-1", "--path", "other")
    caps = [s.grant("peer-1", "--path", it) for it in SHOTS]

    def work(shot: str) -> list[str]:
        revoked = s.run("admin", "revoke", "--share", "show", "--path", f"latest-{shot}")
        terms = "--to", "agent-1", "--path", "other", "--reads", 5
        granted = s.run("agent-2", "grant", "show", *terms)
        return [why(it) for it in (revoked, granted) if it.returncode]

    failures = sum(ThreadPoolExecutor(1 if CONTROL else 4).map(work, SHOTS), [])
    spared = sum(s.status(it)["state"] != "revoked" for it in caps)
    kinds = list({it[:6]: it for it in failures}.values())
    return not failures, f"{len(failures)} of 80 commands failed, and {spared} grants stay: {kinds}"


main(test)
