#!/usr/bin/env python3
"""After the backup, Ben publishes a final and a new frame. His machine and the grantors are lost, and a mirror has his version.
After the restore, a script runs its usual `share --path nightly.txt --allow-revert`. That option, given for one file, also answers the
question about Ben's version. The share goes back to the backup at all his paths, with exit 0 and no word of it. The mirror sets his files
aside. In the control the script has no `--allow-revert`, and is asked."""

import shutil

from harness import said
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben", "vault"])
    site.write(
        "show", {f"plates/{it}": f"plate {it}" for it in range(8)} | {"nightly.txt": "Monday"}
    )
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.ok("ben", "get", "show", site.root / "bens", "--delete")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.write("bens", {"plates/1": "his final", "new.exr": "his new frame"})
    site.shared("ben", "bens", "--wait")
    site.kill("ben")
    for lost in site.home("ben"), site.root / "bens":
        shutil.rmtree(lost)
    site.lose_and_restore()
    site.ok("admin", "remove", "ben", "--destroyed")
    site.write("show", {"nightly.txt": "Tuesday"})
    done = site.share(
        "nas", "show", "--path", "nightly.txt", *([] if control else ["--allow-revert"])
    )
    if done.returncode:
        return True, f"`share`: {said(done)}"
    seen = site.seen("nas")
    saw = f"plates/1 is {seen['plates/1']!r}, and new.exr is {seen.get('new.exr')!r}; `share`: {said(done)}"
    return seen["plates/1"] == "his final", saw


main(trial)
