#!/usr/bin/env python3
"""An owner grants `plate.####.exr@1-3`, where a folder has the name of frame 2. The holder's `get` and
`delegate` of that very path are refused.

Control: frame 2 is missing altogether.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    stray: Files = {} if CONTROL else {"plate.0002.exr/log": b"log"}
    studio.share({"plate.0001.exr": b"one", "plate.0003.exr": b"three", **stray})
    path = "--path", "plate.####.exr@1-3"
    cap = studio.grant(*path)
    got = studio.run("agent-1", "get", cap, studio.top / "copy", *path)
    passed = studio.run("agent-1", "delegate", cap, "--to", "agent-2", "--reads", 10, *path)
    return got.returncode == passed.returncode == 0, f"`get`: {why(got)}; `delegate`: {why(passed)}"


main(test)
