#!/usr/bin/env python3
"""A job fetches its whole shot at a pinned version, and renders inside that folder. Its `put --replace` is refused
the frames of an earlier try. In the control it fetches only the plates."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    job, plates = s.top / "job", s.grant("peer-1", *["--path", "plates"] * CONTROL)
    s.confirmed(s.writer(), "out/frame", b"first try")
    s.ok("agent-1", "get", plates, job)
    cap = s.writer("out", "--overwrite", to="agent-1")
    done = s.run("agent-1", "put", cap, fill(job, {"out/frame": b"second try"}), "--replace")
    return done.returncode == 0, f"`put`: {why(done)}"


main(test)
