#!/usr/bin/env python3
"""After the backup, Ben adds `fees.pdf` and deletes it again. His machine and the grantors are lost. After the restore, the main folder
shares a new plate, with `--allow-exposure` as it is told. An old copy of Ben's folder, with no record, is then shared whole.
It publishes `fees.pdf`, with exit 0. The manual names two ways for such a file to come back, `--path` and a copy into a current
folder, and this is neither. In the control Ben's machine survives, and the file is refused."""

from harness import said, system
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben"])
    site.write("show", {f"plates/{it}": f"plate {it}" for it in range(8)})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.ok("nas", "mirror", "add", "show", "--to", "ben")
    cap = site.ok("nas", "grant", "show", "--to", "ben", "--reads", 1000)
    site.ok("ben", "get", cap, site.root / "bens", "--delete")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.stop("nas")
    bens = site.write("bens", {"fees.pdf": "the fees"})
    site.shared("ben", "bens", "--allow-unmirrored")
    system("rsync", "-a", "--exclude=.countdown", f"{bens}/", site.root / "old")
    (bens / "fees.pdf").unlink()
    site.shared("ben", "bens", "--allow-unmirrored")
    if not control:
        site.kill("ben")
    site.lose_and_restore(others=("reader", "nas"))
    site.start("nas")
    if not control:
        site.ok("admin", "remove", "ben", "--destroyed")
    site.write("show", {"plates/8": "a new plate"})
    site.shared("nas", "show", "--allow-exposure")
    done = site.share("nas", "old")
    return "fees.pdf" not in site.seen("nas"), f"`share` of the old copy: {said(done)}"


main(trial)
