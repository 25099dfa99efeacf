#!/usr/bin/env python3
"""A following grant covers `plate.####.exr`. The owner later publishes a folder that is named like a frame,
and the holder reads inside it.

Control: the folder is there before the grant.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    folder: Files = {"plate.0002.exr/secret": b"secret"}
    studio.share({"plate.0001.exr": b"frame", **(folder if CONTROL else {})})
    cap = studio.grant("--follow", "--path", "plate.####.exr")
    studio.share(folder)
    done = studio.run("agent-1", "cat", cap, "plate.0002.exr/secret")
    return done.stdout != b"secret", f"`cat` in the folder: {why(done)}"


main(test)
