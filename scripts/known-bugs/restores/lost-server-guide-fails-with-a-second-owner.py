#!/usr/bin/env python3
"""The lost server's share has a second owner, such as a supervisor. docs/guides/server-is-lost.md says to give
`--transfer-to admin` even then, and that `admin` can then grant. But `admin` does not become an owner, so the
guide's `grant --version`, which the receipt advises too, fails with an error about listing versions. It passes if
that grant works, or if the guide has `admin` add itself as an owner. In the control the server is the only owner."""

import signal

from harness import CHECKOUT, CONTROL, Studio, main, said


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    if not CONTROL:
        s.ok("peer-1", "owners", "show", "--add", "agent-2")
    s.stop("peer-1", signal.SIGKILL)
    s.ok("admin", "remove", "peer-1", "--destroyed", "--transfer-to", "admin")
    guide = CHECKOUT / "docs/guides/server-is-lost.md"
    if guide.exists() and "--add admin" in guide.read_text():
        s.ok("admin", "owners", "show", "--add", "admin")
    done = s.run("admin", "grant", "show", "--version", 1, "--to", "agent-1", "--passes", 1)
    return not done.returncode, f"`grant --version`: {said(done)}"


main(test, peers=2)
