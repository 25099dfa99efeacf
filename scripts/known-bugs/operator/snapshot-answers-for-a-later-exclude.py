"""After a restore, a file gets out although an owner had excluded it, if that owner's disk is from a snapshot.

`nas` excludes it after the backup and the snapshot, while `ben` is off. Its home and its folder then both go back.
Hard links stand in for the snapshot of the home, as they keep inodes and times of birth. `--control` copies instead.
"""

import shutil

from harness import system, why
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben"])
    folder = site.write("show", {"a": "plate a", "b": "plate b", "c": "plate c"})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.stop("nas", "ben")
    system("cp", "-a", folder, site.root / "copy")
    system("cp", "-a", folder, site.root / "saved-show")
    system("cp", "-a" if control else "-al", site.home("nas"), site.root / "saved-nas")

    site.shared("nas", "show", "--exclude", "bid")
    for name in "nas", "show":
        shutil.rmtree(site.root / name)
        (site.root / f"saved-{name}").rename(site.root / name)
    site.lose_and_restore(others=("nas", "ben", "reader"))
    site.start("nas")
    site.start("ben")

    site.write("copy", {"bid": "private"})
    done = site.share("ben", "copy")
    if done.returncode:
        return "`bid` on purpose" in done.stderr, f"`share` gave {why(done)}"
    return "bid" not in site.seen("ben"), "`share` passed, and a reader gets the bid"


main(trial)
