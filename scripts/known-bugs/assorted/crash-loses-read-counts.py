#!/usr/bin/env python3
"""A peer is killed, and never starts again. Its read log lacks the last counts, and does not say so.

Control: it starts again.
"""

import json
import signal

from harness import CONTROL, frames, main


def test(s):
    files, log = frames("a", range(15)), s.top / "reads"
    s.show(files)
    cap = s.count(9999)
    s.stop("peer-1")
    s.nodes["peer-1"]["command"] += ["--read-log", log]
    for turn in range(3):
        s.start("peer-1")
        for name in list(files)[turn::3]:
            s.ok("agent-1", "cat", cap, name)
        s.stop("peer-1", signal.SIGKILL)
    if CONTROL:
        s.start("peer-1")
        s.stop("peer-1", signal.SIGTERM)
    missing = set(files) - {
        it["path"] for it in map(json.loads, log.read_text().splitlines()) if it.get("reads")
    }
    return not missing, f"{len(missing)} of 15 files that were read have no count"


main(test)
