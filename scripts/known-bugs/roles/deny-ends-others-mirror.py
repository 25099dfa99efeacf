#!/usr/bin/env python3
"""A contractor added a mirror, and the studio took it over by asking for it too. Denying the contractor must leave it.
In the control only the studio asked."""

from harness import main


def trial(s, control):
    s.found()
    s.peers("ann", "bob", "nas")
    s.ok("ann", "share", s.write("work", {"comp": "one"}), "--name", "reel")
    s.ok("ann", "owners", "reel", "--add", "bob")
    if not control:
        s.ok("bob", "mirror", "add", "reel", "--to", "nas")
    s.ok("ann", "mirror", "add", "reel", "--to", "nas")
    s.ok("nas", "mirror", "deny", "bob")
    mirrors = s.ok("ann", "mirror", "list", "reel").splitlines()[1:]
    return len(mirrors) == 1, f"mirrors: {mirrors}"


main(trial)
