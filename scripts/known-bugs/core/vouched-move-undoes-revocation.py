#!/usr/bin/env python3
"""One old disk of three must not undo a revocation, if `--vouch` was given only for a folder that was as it was left.

Grantor 3 is down. Grantor 1 is stopped and its home is moved to a new machine (another folder and runtime folder), where it
is started with `--vouch`, as `status` advises. A revocation is acknowledged. Then the new machine and grantor 2 go off, and
grantor 3 and the old machine are started. In the control, grantor 3 is down only after the move, and nobody vouches."""

import shutil

from harness import SetUpFailed, main, said, within


def trial(s, control):
    s.members("reader", serving=["nas"])
    s.share("nas", "reel", {"a": "secret"})
    cap = s.ok("nas", "grant", "reel", "--to", "reader", "--reads", 1000)
    sound = lambda: sum(
        row["state"] in ("leader", "follower") and not row["trouble"] for row in s.states().values()
    )

    if not control:
        s.stop("g3")
    s.stop("g1")
    shutil.copytree(s.home("g1"), s.home("moved"))
    (s.root / "other runtime").mkdir(mode=0o700)
    usual, s.env = s.env, s.env | {"COUNTDOWN_RUNTIME_DIR": str(s.root / "other runtime")}
    s.start("moved", *s.words["g1"], *([] if control else ["--vouch"]))
    s.env = usual
    if not within(20, lambda: sound() == (3 if control else 2)):
        raise SetUpFailed("grantor 1 did not rejoin")
    if control:
        s.stop("g3")
    receipt = s.ok("admin", "revoke", cap, "--wait")

    s.kill("moved", "g2")
    s.start("g1")
    s.start("g3")
    within(4, lambda: sound() == 2)
    s.start("g2")
    within(20, lambda: sound() == 3)
    # A peer remembers a revocation for as long as it runs.
    s.stop("nas")
    s.start("nas")
    read, shown = s.run("reader", "cat", cap, "a"), s.lines("admin", "show", cap)
    state = shown[0].get("state") if shown else None
    return (
        read.returncode == 4,
        f"after `{receipt}`, `show` says {state} and a read gives {read.stdout!r}, {said(read)}",
    )


main(trial)
