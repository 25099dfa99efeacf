#!/usr/bin/env python3
"""A write capability of release 0.7 can delete files after the upgrade.

Release 0.7's manual says "A writer cannot delete". An owner grants `--writes --overwrite` under that rule. After
the upgrade the same capability deletes the owner's frames with `put --trim`. The changelog says that a delivery
can delete, but neither that grants which already exist gain this, nor how to take it from them, as it does for
capabilities of frames. It needs release 0.7 in OLD_PROGRAM. The control leaves out `--trim`.
"""

from harness import old_program, said
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.program = old_program("0.7")
    site.group(["nas"], others=("reader", "vendor"))
    site.write("show", {f"out/f.{it:04d}.exr": f"the owner's frame {it}" for it in range(1, 9)})
    site.shared("nas", "show")
    site.ok("nas", "receive", "show")
    cap = site.ok(
        "nas", "grant", "show", "--to", "vendor", "--writes", 100, "--path", "out", "--overwrite"
    )
    site.upgrade()
    job = site.write("job", {"f.0001.exr": "a retake"})
    trim = [] if control else ["--trim", "out/f.####.exr"]
    put = site.run("vendor", "put", cap, job, "--path", "out", "--replace", *trim)
    left = len(site.seen("nas"))
    return left == 8, f"{left} of 8 frames are left, after `put` gave {said(put)}"


main(trial)
