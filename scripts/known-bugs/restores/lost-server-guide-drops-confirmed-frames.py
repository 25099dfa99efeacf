#!/usr/bin/env python3
"""The server publishes a file that the mirror misses, and is lost. A task's frames are confirmed by `--wait`, and
its scratch folder is deleted, as the manual allows.

The receipt names version 1, and the guide's commands then delete the frames, which never depended on the server.
`revert` cannot put them back, though the mirror has them, and a prune deletes that copy. In the control the
mirror misses nothing.
"""

import os
import shutil

from harness import Verdict, places_of, said
from harness.by_hand import Site, main
from harness.site_steps import share_show

FRAME = b"a confirmed frame"


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1", "task")
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    site.ok("nas", "owners", "show", "--add", "task", "admin")
    if not control:
        site.stop("m1")
    site.write("show", {"a/1": os.urandom(70 << 20)})
    site.shared("nas", "show", *["--wait"] * control)
    site.write("scratch", {"c/1": FRAME})
    site.shared("task", "scratch", "--path", "c")
    site.kill("nas")
    shutil.rmtree(site.home("nas"))
    if not control:
        site.start("m1")
    site.shared("task", "scratch", "--path", "c", "--wait")
    shutil.rmtree(site.root / "scratch")

    receipt = site.ok("admin", "remove", "nas", "--destroyed", "--transfer-to", "admin")
    is_lost = "--version 1" in receipt
    site.join("nas")
    site.ok("admin", "owners", "show", "--add", "nas")
    cap = site.ok(
        "admin", "grant", "show", *["--version", 1] * is_lost, "--to", "nas", "--passes", 1
    )
    site.ok("nas", "get", cap, site.root / "restored")
    shared = site.share(
        "nas", "restored", *["--allow-revert", "--delete-unseen", "--allow-shrink"] * is_lost
    )
    site.serve("nas")
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    reverted = site.run("nas", "revert", "show", "--to", 3, "--path", "c")
    site.ok("nas", "prune", "show", "--keep", 1)
    left = places_of(FRAME, site.root)
    return bool(
        left
    ), f"{len(left)} copies of the frame; `share` gave {said(shared)}, `revert` {said(reverted)}"


main(trial)
