#!/usr/bin/env python3
"""An export is repeated after a version that made a script executable. It exits with 0, and leaves the old mode.

Sharing that folder to take over is then refused. The control
exports into a new folder.
"""

import os

from harness import Verdict, said
from harness.by_hand import Site, main
from harness.site_steps import share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1")
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    folder = site.root / "exported"
    if not control:
        site.ok("m1", "mirror", "export", "show", folder)
    (site.root / "show/top").chmod(0o755)
    site.shared("nas", "show", "--wait")
    site.ok("nas", "mirror", "verify", "show")
    done = site.run("m1", "mirror", "export", "show", folder)
    is_executable = os.access(folder / "top", os.X_OK)
    return is_executable or done.returncode != 0, f"{said(done)}; executable: {is_executable}"


main(trial)
