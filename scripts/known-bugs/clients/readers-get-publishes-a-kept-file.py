#!/usr/bin/env python3
"""A second owner shares its folder, and updates it with `get --delete` from a reader's home. A replaced file
stays there as `NAME.kept-1`. The next `share` publishes it, so readers get the replaced bytes again.

Control: the second owner's own home runs `get`.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"bid": b"wrong price", "plate": b"plate"})
    studio.ok("peer-1", "owners", "show", "--add", "admin")
    second = fill(studio.top / "second", {"bid": b"wrong price", "plate": b"plate"})
    studio.ok("admin", "share", second, "--name", "show")
    reader = "admin" if CONTROL else "agent-2"
    cap = studio.ok("peer-1", "grant", "show", "--to", reader, "--reads", 999, "--follow")
    studio.ok(reader, "get", cap, second)
    studio.share({"bid": b"right"})
    done = studio.run(reader, "get", cap, second, "--delete")
    studio.run("admin", "share", second, "--name", "show")
    got = studio.published("bid.kept-1")
    return got is None, f"`get` exits {done.returncode}, and the share's `bid.kept-1` is {got!r}"


main(test)
