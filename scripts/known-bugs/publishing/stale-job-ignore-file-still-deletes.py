#!/usr/bin/env python3
"""A job's old copy of `.countdownignore` deletes confirmed work outside its `--path`, if the share has no such file now.

The owner has deleted the file, and published a movie with `--allow-exposure`. An ignore file that lists itself has
the same fault. `--control` gives the job no ignore file.
"""

from harness import CONTROL, Studio, fill, frames, main, need, why


def test(studio: Studio) -> tuple[bool, str]:
    old = {".countdownignore": b"*.mov\n"}
    show = fill(studio.top / "show", frames("plates", 6) | old)
    studio.shared("peer-1", show)
    studio.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    (show / ".countdownignore").unlink()
    studio.shared("peer-1", fill(show, {"final.mov": b"the cut"}), "--allow-exposure", "--wait")
    need("final.mov" in studio.newest(), "the movie was not published")
    job = fill(studio.top / "job", frames("renders", 2) | ({} if CONTROL else old))
    done = studio.share("peer-1", job, "--path", "renders")
    stays = "final.mov" in studio.newest()
    return stays, f"the job: {why(done)}; the movie stays: {stays}"


main(test)
