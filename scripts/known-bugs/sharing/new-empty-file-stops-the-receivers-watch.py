#!/usr/bin/env python3
"""An editor deletes an empty file. The owner later makes a new empty file of that name in the watched folder.

The watch then publishes nothing more, so readers never get the owner's later saves.
In the control the new file has another name.
"""

import time

from harness import Verdict, need, said, until
from harness.by_hand import Site, main
from harness.site_steps import artists, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, others=("reader", "ann", "bob"))
    show = site.write("show", {"a/__init__.py": ""})
    site.shared("nas", "show")
    hers, _ = artists(site)
    (hers / "a/__init__.py").unlink()
    site.ok("ann", "submit", hers, "--delete")
    site.spawn("nas", "share", show, "--name", "show", "--watch")
    has = lambda text: site.run("nas", "cat", "show", "top").stdout == text
    site.write("show", {"top": "the watch runs"})
    need(until(20, lambda: has("the watch runs")), "the watch did not start")

    site.write("show", {"a/other.py" if control else "a/__init__.py": ""})
    time.sleep(2)
    site.write("show", {"top": "later work"})
    is_published = until(10, lambda: has("later work"))
    return (
        is_published,
        f"a read of a later save gave {said(site.run('nas', 'cat', 'show', 'top'))}",
    )


main(trial)
