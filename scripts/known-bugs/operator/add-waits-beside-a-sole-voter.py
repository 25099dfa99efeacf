"""`grantor add` of a new grantor gives no answer while the only grantor waits for someone to vouch.

`--control` stops that grantor instead.
"""

import os
import shutil
from pathlib import Path

from harness import why
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.found()
    for name in "g2", "g3":
        site.ok("admin", "grantor", "remove", site.endpoints[name].split("@")[0])
    site.stop("g1", "g2", "g3")
    for entry in Path(os.environ["COUNTDOWN_RUNTIME_DIR"]).iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    if not control:
        site.start("g1")
    done = site.run("admin", "grantor", "add", site.grantor("new"), timeout=30)
    return done.returncode == 6, f"`grantor add` gave {why(done)}"


main(trial)
