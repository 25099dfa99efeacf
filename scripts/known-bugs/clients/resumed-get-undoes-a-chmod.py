#!/usr/bin/env python3
"""A first `get` brings a script, and fails on another file. The user makes the script executable, and runs
`get` again. That clears the bit, and says nothing.

Control: the first `get` succeeds.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"build.sh": b"true", "plate": b"plate"})
    cap, copy, plate = studio.grant("--follow"), studio.top / "copy", studio.folder / "plate"
    if not CONTROL:
        plate.write_bytes(b"saved, but not yet shared")
    done = studio.run("agent-1", "get", cap, copy)
    need((done.returncode == 0) == CONTROL, why(done))
    (copy / "build.sh").chmod(0o755)
    studio.share({})
    studio.ok("agent-1", "get", cap, copy)
    mode = (copy / "build.sh").stat().st_mode & 0o777
    return mode == 0o755, f"the script has the mode {mode:o}"


main(test)
