#!/usr/bin/env python3
"""A job runs `get --path` once for each of 150 files, and `--passes 1` runs out.

Control: one `get` names them all.
"""

from harness import CONTROL, Studio, frames, main, need, why


def test(s: Studio) -> tuple[bool, str]:
    files = frames("shot", range(150))
    s.show(files)
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--passes", 1)
    options = [f"--path={it}" for it in files]
    for paths in [options] if CONTROL else zip(options):
        if (done := s.run("agent-1", "get", cap, s.top / "copy", *paths)).returncode:
            need(done.returncode == 5, why(done))
            return False, f"{paths[0]}: {why(done)}"
    return True, "every file arrived"


main(test)
