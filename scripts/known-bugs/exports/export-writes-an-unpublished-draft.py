#!/usr/bin/env python3
"""A mirror is an owner too. Its `share` of a draft publishes nothing, as its `serve` is off.

`mirror export` there then writes the draft as the newest version, and exits with 0. In the control that `share`
is a dry run.
"""

from harness import Verdict, need, said
from harness.by_hand import Site, main
from harness.site_steps import FILES, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1")
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    site.ok("nas", "owners", "show", "--add", "m1")
    site.ok("m1", "get", "show", site.root / "work", "--delete")
    site.ok("nas", "grant", "show", "--to", "reader", "--reads", 5, "--follow")
    site.stop("m1")
    site.write("work", {"a/1": "a draft"})
    refused = site.share("m1", "work", *["--dry-run"] * control)
    need(control or refused.returncode == 6, f"`share`: {said(refused)}")

    done = site.run("m1", "mirror", "export", "show", site.root / "exported")
    got = done.returncode or (site.root / "exported/a/1").read_text()
    return got == FILES["a/1"], f"the export gave {said(done)}, with {got!r}"


main(trial)
