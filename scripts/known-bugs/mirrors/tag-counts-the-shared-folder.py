#!/usr/bin/env python3
"""The only mirror has adopted the shared folder itself. A second owner tags while the publisher's
`serve` is stopped.

`tag` exits 0 with no second copy, and the next save destroys the tagged file. In the control the publisher serves.
"""

from harness import Verdict, places_of, said
from harness.by_hand import Site, main
from harness.site_steps import FILES, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1", "lead", others=("reader", "ann", "bob"))
    site.ok("nas", "owners", "show", "--add", "lead")
    site.ok("m1", "mirror", "adopt", "show", site.root / "show")
    site.run("nas", "mirror", "add", "show", "--to", "m1")
    if not control:
        site.stop("nas")
    tagged = site.run("lead", "tag", "show", "approved")
    site.write("show", {"top": "top, saved over"})
    left = places_of(FILES["top"].encode(), site.root)
    saw = f"`tag` gave {said(tagged)}; copies of the tagged file after a save: {len(left)}"
    return bool(tagged.returncode or left), saw


main(trial)
