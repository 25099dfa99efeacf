#!/usr/bin/env python3
"""The owner that added the only mirror is removed, and the other owner adds that mirror again at once. Its earlier
versions must still be grantable, and outlast `prune --keep 16`. In the control the removal has --keep-grants.
With --stay, nobody adds the mirror again: the removal must keep a granted version readable, or name it."""

import sys

from harness import main, said


def trial(s, control):
    s.found()
    s.peers("ann", "bob", "nas")
    s.join("client")
    s.ok("ann", "share", s.write("work", {"comp": "take 1", "plate": "plate"}), "--name", "reel")
    s.ok("ann", "owners", "reel", "--add", "bob")
    s.ok("bob", "mirror", "add", "reel", "--to", "nas")
    pinned = s.ok("ann", "grant", "reel", "--to", "client", "--reads", 100)
    for take in (2, 3, 4):
        s.ok("ann", "share", s.write("work", {"comp": f"take {take}"}), "--name", "reel", "--wait")
    removal = s.run(
        "ann", "owners", "reel", "--remove", "bob", *(["--keep-grants"] if control else [])
    )
    if "--stay" in sys.argv:
        read = s.run("client", "cat", pinned, "comp")
        return (
            read.stdout == "take 1" or "version 1" in removal.stderr,
            f"`owners`: {said(removal)}; `cat`: {said(read)}",
        )
    s.ok("ann", "mirror", "add", "reel", "--to", "nas")
    s.ok("ann", "mirror", "verify", "reel")
    grant = s.run("ann", "grant", "reel", "--version", 2, "--to", "client", "--reads", 100)
    s.ok("ann", "prune", "reel", "--keep", 16)
    left = [take for take in (1, 2, 3, 4) if s.holding(f"take {take}", "nas")]
    return grant.returncode == 0 and len(
        left
    ) == 4, f"takes on the mirror after `prune`: {left}; `grant --version 2`: {said(grant)}"


main(trial)
