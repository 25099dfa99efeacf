#!/usr/bin/env python3
"""A rehearsal's `serve` deletes the real group's staged files, and makes it forget whose files are whose.

The administrator's device receives deliveries. A render job has delivered a frame, and its next `put` is cut off.
The administrator rehearses a restore in a copy of the home, as docs/backups.md says, and runs `serve` there. That
opens the real receiver's log. The rehearsal's group knows no capability, so all pass for revoked. The job's staged
files are deleted, and have to be paid for again. Back in the real group, the job's retake of its own frame is
refused as a taken name. In the control the rehearsal runs no `serve`.
"""

import os
import time

from harness import need, said, system, until
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def staged() -> list:
        return list(folder.rglob(".countdown-staged-*"))

    site.group([], others=("job",))
    site.serve("admin")
    folder = site.write("show", {"plates/1": "a plate"})
    site.shared("admin", "show")
    site.ok("admin", "receive", "show")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    cap = site.ok("admin", "grant", "show", "--to", "job", "--writes", 1000)
    site.ok("job", "put", cap, site.write("frames", {"f.0001.exr": "a frame"}), "--path", "out")
    movies = site.write("movies", {f"{it}.mov": os.urandom(10 << 20) for it in range(10)})
    put = site.spawn("job", "put", cap, movies, "--path", "movies")
    need(until(20, staged, pause=0.002), "nothing was staged")
    put.kill()
    time.sleep(1)
    # One machine cannot serve twice with one key.
    site.stop("admin")
    before = need(staged(), "the `put` was not cut off")

    system("cp", "-a", site.home("admin"), site.home("copy"))
    grantors = [site.grantor(it) for it in ("n1", "n2", "n3")]
    site.ok(
        "copy",
        "grantor",
        "restore",
        site.root / "backup",
        *grantors,
        "--trust-all",
        "--leave-group",
    )
    if not control:
        site.serve("copy")
    site.shared("copy", "show", "--allow-unmirrored")
    time.sleep(6)
    if not control:
        site.stop("copy")

    site.start("admin")
    left = len(staged())
    retake = site.run(
        "job", "put", cap, site.write("frames", {"f.0001.exr": "a retake"}), "--path", "out"
    )
    is_right = left == len(before) and retake.returncode == 0
    return (
        is_right,
        f"{left} of {len(before)} staged files are left, and the retake gave {said(retake)}",
    )


main(trial)
