#!/usr/bin/env python3
"""A task writes each frame into a numbered folder, as `1001/beauty.exr`. The scene file stays, and
the next task writes another format. All of the last task's mirrored frames are deleted. In the
control the number is in the file's name."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n * 9 for n in range(30)})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    options = ("--name", "show", "--path", "sh010", "--wait")

    form = "sh010/beauty.{}.exr" if CONTROL else "sh010/{}/beauty.exr"
    first = {form.format(n): b"frame %d" % n for n in range(1001, 1007)}
    second = {"sh010/preview.mov": b"movie"}
    job = fill(s.top / "scratch", first | {"sh010/scene.blend": b"scene"})
    s.ok("peer-1", "share", job, *options)
    for name in first:
        (job / name).unlink()
    done = s.run("peer-1", "share", fill(job, second), *options)
    lost = [name for name, data in first.items() if s.newest(name) != data]
    return not lost, f"the next task's `share`: {why(done)}; the share lost {len(lost)} of 6 frames"


main(test, peers=2)
