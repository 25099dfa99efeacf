#!/usr/bin/env python3
"""Ann submits while the mirror is off, and the server is lost. The share goes on from the mirror's
version, and Bob, who never saw her take, submits an edit of the same file.

Her next `get --delete` destroys the last copy of her take, with no word. In the control he edits another file.
"""

import shutil

from harness import Verdict, fill, places_of, said
from harness.by_hand import Site, main
from harness.site_steps import artists, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1", others=("reader", "ann", "bob"))
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    hers, his = artists(site)
    site.stop("m1")
    site.ok("ann", "submit", fill(hers, {"a/1": "her day's work"}))
    site.kill("nas")
    shutil.rmtree(site.home("nas"))
    shutil.rmtree(site.root / "show")

    site.start("m1")
    site.ok("admin", "remove", "nas", "--destroyed", "--transfer-to", "m1")
    site.ok("m1", "mirror", "export", "show", site.root / "new")
    site.shared("m1", "new", "--allow-revert", "--delete-unseen")
    site.ok("m1", "receive", "show")
    site.ok("bob", "submit", fill(his, {"a/2" if control else "a/1": "his edit"}))
    got = site.run("ann", "get", "show", hers, "--delete")
    left = places_of(b"her day's work", site.root)
    return bool(left), f"`get` gave {said(got)}; copies of her take: {len(left)}"


main(trial)
