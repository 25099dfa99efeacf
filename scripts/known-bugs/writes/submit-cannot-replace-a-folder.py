#!/usr/bin/env python3
"""An artist replaces a folder by a file of the same name. `submit --delete` exits with 2, also after she
has submitted the deletion by itself. In the control the file has another name."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, _ = s.artists()
    s.ok("agent-1", "submit", fill(ana, {"plates/take/frame": b"frame"}))
    shutil.rmtree(ana / "plates/take")
    s.ok("agent-1", "submit", ana, "--delete")
    fill(ana, {"plates/movie" if CONTROL else "plates/take": b"movie"})
    done = s.run("agent-1", "submit", ana, "--delete")
    return not done.returncode, f"`submit`: {why(done)}"


main(test)
