#!/usr/bin/env python3
"""An artist starts a new shot by fetching a template share into a new folder of her copy. She deletes
the template's file, and saves her own scene there.

Every `submit` exits 0, and says that her scene was fetched from another share. In the control she makes the folder herself.
"""

from harness import Verdict, fill, said
from harness.by_hand import Site, main
from harness.site_steps import artists, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, others=("reader", "ann", "bob"))
    hers, _ = artists(site)
    site.write("template", {"start.ma": "a template"})
    site.shared("nas", "template", name="template")
    cap = site.ok("nas", "grant", "template", "--to", "ann", "--reads", 100)
    if not control:
        site.ok("ann", "get", cap, hers / "sh020")
        (hers / "sh020/start.ma").unlink()
    sent = site.run("ann", "submit", fill(hers, {"sh020/scene.ma": "her scene"}))
    is_there = "her scene" in site.seen("nas").values()
    return is_there or sent.returncode != 0, f"`submit` gave {said(sent)}; published: {is_there}"


main(trial)
