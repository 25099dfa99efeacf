#!/usr/bin/env python3
"""A user makes one file of a copy executable, and another private. `get --delete` takes the executable bit
from the first, which the share has not changed, and lets all users read the second. It names neither.

Control: the user changes no mode.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    os.umask(0o022)
    studio.share({"render.sh": b"true\n", "bids.txt": b"1"})
    cap, copy = studio.grant("--follow"), studio.top / "copy"
    studio.ok("agent-1", "get", cap, copy, "--delete")
    if not CONTROL:
        (copy / "render.sh").chmod(0o755)
        (copy / "bids.txt").chmod(0o600)

    def modes() -> dict[str, str]:
        return {it.name: f"{it.stat().st_mode & 0o777:o}" for it in sorted(copy.iterdir())}

    before = modes()
    studio.share({"bids.txt": b"22"})
    done = studio.run("agent-1", "get", cap, copy, "--delete")
    return modes()["render.sh"] == before["render.sh"], f"{before} became {modes()}: {why(done)}"


main(test)
