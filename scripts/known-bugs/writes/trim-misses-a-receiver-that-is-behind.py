#!/usr/bin/env python3
"""Another owner has published a frame that the receiver's folder lacks. `put --trim` leaves it in
the share, and exits with 0. In the control the receiver's owner has published it."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    folder = s.receiving()
    owner, folder = ("peer-1", folder) if CONTROL else ("peer-2", s.second_owner())
    s.ok(owner, "share", fill(folder, {"out/b.1002.exr": b"old"}), "--name", "show")
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--writes", 99, "--overwrite")
    take = fill(s.top / "take", {"out/b.1001.exr": b"new"})
    done = s.run("agent-1", "put", cap, take, "--replace", "--trim", "out/b.####.exr")
    frames = s.ok("agent-1", "ls", s.grant("peer-1"), "out")
    return done.returncode != 0 or "1002" not in frames, f"{why(done)}; the share has {frames!r}"


main(test, peers=2)
