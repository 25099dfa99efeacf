#!/usr/bin/env python3
"""An earlier release fetched a copy, and the owner then runs `chmod -x`. The copy's first update after the
upgrade has `--path` for another folder. Later updates take the old bit for the user's, and leave it with a
note.

Control: the first update is of the whole copy.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    need(os.environ.get("OLD_PROGRAM"), "name release 0.5 or 0.6 in OLD_PROGRAM")
    lived = Studio(os.environ["OLD_PROGRAM"], studio.top / "lived")
    lived.top.mkdir()
    sizes = ["--peers", "1", "--agents", "2", "--relays", "0", "--ip", "127.0.0.1"]
    cluster = lived.spawn([lived.binary, "up", str(lived.homes), *sizes], "old")
    need(until(60, lambda: "ready" in lived.log("old")), "no old cluster")
    fill(lived.folder, {"plates/one": b"plate", "tools/old.sh": b"true"})
    (lived.folder / "tools/old.sh").chmod(0o755)
    lived.share({})
    cap, copy = lived.grant("--follow"), lived.top / "copy"
    lived.ok("agent-1", "get", cap, copy)
    cluster.terminate()
    cluster.wait()
    lived.binary = studio.binary
    lived.up(1)
    (lived.folder / "tools/old.sh").chmod(0o644)
    lived.share({})
    if not CONTROL:
        lived.ok("agent-1", "get", cap, copy, "--delete", "--path", "plates")
    lived.ok("agent-1", "get", cap, copy, "--delete")
    mode = (copy / "tools/old.sh").stat().st_mode & 0o777
    return not mode & 0o100, f"the copy has the mode {mode:o}"


main(test)
