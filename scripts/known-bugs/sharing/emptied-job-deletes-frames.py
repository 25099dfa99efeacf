#!/usr/bin/env python3
"""A task publishes its frames with `--path`. Its folder is emptied, and the next task fails before
it has rendered anything, but runs the same `share`.

The first task's frames must stay. In the control the second task renders a frame.
"""

from harness import CONTROL, fill, main, need, why

SHOT = "renders/sh010"


def test(s):
    plates = {f"plates/{it}.exr": b"plate %d" % it * 100 for it in range(10)}
    s.ok("peer-1", "share", fill(s.top / "show", plates), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    frames = {f"{SHOT}/{it}.exr": b"frame %d" % it for it in range(3)}
    scratch = fill(s.top / "scratch", frames)
    share = ["share", scratch, "--name", "show", "--path", SHOT, "--wait"]
    s.ok("peer-1", *share)

    def lost():
        cap = s.grant("peer-1")
        need(s.cat(cap, "plates/0.exr").returncode == 0, "the share cannot be read")
        return [name for name, data in frames.items() if s.cat(cap, name).stdout != data]

    need(not lost(), "the first task's frames were not published")
    for name in frames:
        (scratch / name).unlink()
    if CONTROL:
        fill(scratch, {f"{SHOT}/3.exr": b"frame 3"})
    done, gone = s.run("peer-1", *share), lost()
    return not gone, f"{len(gone)} of {len(frames)} frames are gone after {why(done)}"


main(test, peers=2)
