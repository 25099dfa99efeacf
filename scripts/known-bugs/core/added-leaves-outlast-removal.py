#!/usr/bin/env python3
"""The leaves that a removed owner added to another's capability must end with it.

In the control it adds reads."""

from harness import main, said


def trial(s, control):
    s.members("con", "job", "friend", "nas")
    s.share("nas", "reel", {"f": "x"})
    s.ok("nas", "owners", "reel", "--add", "con")
    cap = s.ok("nas", "grant", "reel", "--to", "job", "--reads", 1000, "--leaves", 1)
    s.ok("con", "top-up", cap, "--reads" if control else "--leaves", 1000)
    s.ok("admin", "remove", "con", "--wait")
    done = s.run("job", "delegate", cap, "--to", "friend", "--reads", 100)
    return done.returncode != 0, f"under a grant of one leaf, `delegate` gives {said(done)}"


main(trial)
