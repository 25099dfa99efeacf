#!/usr/bin/env python3
"""A holder delegates `plate.####.exr` with `--reads`, which lists no frames. The child also reads inside a
folder that is named like a frame.

Control: the owner grants the same path.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate.0001.exr": b"frame", "plate.0002.exr/secret": b"secret"})
    options = "--to", "agent-2", "--path", "plate.####.exr", "--reads", 99
    if CONTROL:
        cap = studio.ok("peer-1", "grant", "show", *options)
    else:
        cap = studio.ok("agent-1", "delegate", studio.grant(), *options)
    done = studio.run("agent-2", "cat", cap, "plate.0002.exr/secret")
    return done.stdout != b"secret", f"`cat` in the folder: {why(done)}"


main(test)
