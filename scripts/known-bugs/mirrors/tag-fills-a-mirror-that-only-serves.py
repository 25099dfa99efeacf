#!/usr/bin/env python3
"""One mirror has a full copy, and another only serves the shared folder, with `--in-place`. The owner
tags while the first is off.

The whole share is copied into the second one's home, with no word, and stays after the tag is deleted
and the share pruned. In the control both mirrors run.
"""

import os

from harness import Verdict, places_of, said
from harness.by_hand import Site, main
from harness.site_steps import share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "full", "front", others=("reader", "ann", "bob"))
    big = os.urandom(5 << 20)
    show = site.write("show", {"big": big})
    site.shared("nas", "show")
    site.ok("front", "mirror", "adopt", "show", show, "--in-place")
    site.ok("nas", "mirror", "add", "show", "--to", "full", "front")
    if not control:
        site.stop("full")
    tagged = site.run("nas", "tag", "show", "approved")
    if not control:
        site.start("full")
    site.ok("nas", "tag", "show", "approved", "--delete")
    site.ok("nas", "prune", "show", "--keep", 1)
    copies = len(places_of(big, site.home("front")))
    return not copies, f"`tag` gave {said(tagged)}; copies in the serving mirror's home: {copies}"


main(trial)
