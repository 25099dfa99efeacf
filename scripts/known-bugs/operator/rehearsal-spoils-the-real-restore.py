"""A folder that was last shared in a rehearsal is refused after a real restore.

The folder has all of the newest version. It is shared in a rehearsal of an older backup, as docs/backups.md
allows. The group is then lost, and restored from a backup of that newest version. The folder's
`share --path` is refused as if it lacked files. `--control` shares nothing in the rehearsal.
"""

import shutil

from harness import Site, main, said, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas"])
    site.write("show", {"cut": "first", "plate": "plate"})
    site.shared("nas", "show")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.write("show", {"cut": "second"})
    site.shared("nas", "show")

    for device in "admin", "nas":
        system("cp", "-a", site.home(device), site.home(f"{device}-copy"))
    grantors = [site.grantor(name) for name in ("r1", "r2", "r3")]
    options = "--trust-all", "--leave-group"
    site.ok("admin-copy", "grantor", "restore", site.root / "backup", *grantors, *options)
    shutil.copy(site.home("admin-copy") / "group.json", site.home("nas-copy"))
    if not control:
        site.shared("nas-copy", "show")

    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.lose_and_restore()
    site.write("show", {"cut": "third"})
    shared = site.share("nas", "show", "--path", "cut")
    return shared.returncode == 0, f"the first `share` after the real restore gave {said(shared)}"


main(trial)
