#!/usr/bin/env python3
"""The mirror is an owner too, as in the guide to a lost server, and reverts a bad version.

Its store never learns of that, so the store's disk alone exports the bad version, with exit 0. In the control
the other owner reverts.
"""

from harness import Verdict, said
from harness.by_hand import Site, main
from harness.site_steps import FILES, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1")
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    site.ok("nas", "owners", "show", "--add", "m1")
    site.write("show", {"a/1": "a bad take"})
    site.shared("nas", "show", "--wait")
    site.ok("nas" if control else "m1", "revert", "show", "--to", 1)
    site.ok("nas", "mirror", "verify", "show")

    site.stop_all()
    site.home("rescue").mkdir()
    (site.home("rescue") / "mirrors").symlink_to(site.home("m1") / "mirrors")
    done = site.run("rescue", "mirror", "export", "show", site.root / "exported")
    got = done.returncode or (site.root / "exported/a/1").read_text()
    return got == FILES["a/1"], f"the export gave {said(done)}, with {got!r}"


main(trial)
