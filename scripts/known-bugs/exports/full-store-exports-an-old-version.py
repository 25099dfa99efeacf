#!/usr/bin/env python3
"""A store that was full for a moment exports an old version as the newest, with a withdrawn file in it.

The disk of a mirror's store is full while the owner withdraws one file and renames another. That needs no new
bytes, so `share --wait` exits with 0, the mirror is `complete`, and `/health` is 200. But the store did not get the
manifest, and does not get it once there is room again. An export from the store's disk then writes the version
before, and exits with 0. In the control the disk is not full.
"""

import subprocess
import time

from harness import said, system
from harness.by_hand import Site, main
from harness.site_steps import export_from_stores


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "mirror"])
    disk = site.root / "disk"
    disk.mkdir()
    system("mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", disk)
    (disk / "stores").mkdir()
    (site.home("mirror") / "mirrors").symlink_to(disk / "stores")
    folder = site.write(
        "show", {"comp/draft": "a take", "comp/budget": "confidential", "plates/1": "a plate " * 9}
    )
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "mirror")
    with open(disk / "filler", "wb") as filler:
        if not control:
            subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)
    (folder / "comp/budget").unlink()
    (folder / "comp/draft").rename(folder / "comp/final")
    shared = site.share("nas", "show", "--wait")
    if shared.returncode:
        return True, f"`share --wait` gave {said(shared)}"
    (disk / "filler").unlink()
    time.sleep(10 if control else 75)
    site.stop_all()
    done, files = export_from_stores(site, disk / "stores")
    is_right = done.returncode != 0 or sorted(files) == ["comp/final", "plates/1"]
    return is_right, f"the export has {sorted(files)}, and gave {said(done)}"


main(trial)
