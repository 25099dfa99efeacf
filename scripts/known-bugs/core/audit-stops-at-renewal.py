#!/usr/bin/env python3
"""The trail of a renewed capability must name the one that replaced it.

The control does not renew."""

from harness import main


def trial(s, control):
    s.members("job", "nas")
    s.share("nas", "reel", {"f": "x"})
    first = s.ok("nas", "grant", "reel", "--to", "job", "--reads", 100)
    live = first if control else s.ok("admin", "renew", first)
    trail = s.ok("nas", "audit", first)
    return live in trail, f"the trail names the live capability: {live in trail}"


main(trial)
