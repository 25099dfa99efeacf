#!/usr/bin/env python3
"""A mirror's home comes back from a backup, and its store's own disk is whole. The publisher is lost.

The store has every file and list of the newest and the tagged version, and exports them. But the mirror tells
the group that they are gone, and neither can be granted. The control keeps the home.
"""

import shutil

from harness import Verdict, need, said, until
from harness.by_hand import Site, main
from harness.site_steps import lose, read


def trial(site: Site, control: bool) -> Verdict:
    site.group(("nas", "m1"))
    (site.root / "disk").mkdir()
    (site.home("m1") / "mirrors").symlink_to(site.root / "disk")
    site.write("show", {"cut": "take 1", "plate": "plate"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    site.stop("m1")
    shutil.copytree(site.home("m1"), site.root / "saved", symlinks=True)
    site.start("m1")
    for take in 2, 3:
        site.write("show", {"cut": f"take {take}"})
        site.shared("nas", "show", "--wait")
        site.ok("nas", "tag", "show", f"take-{take}")
    site.stop("m1")
    lose(site, "nas", "--transfer-to", "admin")
    if not control:
        shutil.rmtree(site.home("m1"))
        (site.root / "saved").rename(site.home("m1"))
    site.start("m1")
    site.run("admin", "mirror", "verify", "show")
    site.ok("m1", "mirror", "export", "show", site.root / "exported")
    need((site.root / "exported/cut").read_text() == "take 3", "the store lacks the newest version")

    def takes() -> list[str]:
        terms = "admin", "grant", "show", "--to", "reader", "--reads", 10, "--version"
        grants = [site.run(*terms, f"take-{it}") for it in (2, 3)]
        return [
            said(it) if it.returncode else read(site, it.stdout.strip(), "cut") for it in grants
        ]

    return until(
        10, lambda: takes() == ["take 2", "take 3"], pause=1
    ), f"the two tags give {takes()}"


main(trial)
