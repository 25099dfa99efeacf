#!/usr/bin/env python3
"""Ann deletes a file and submits that with a large new one. During the upload Bob submits, and her
`get --delete` (or her watch) brings the file back. Her submit then deletes it in the share.

No later `get --delete` removes it, and her next plain `submit` publishes it again, with no question.
A rename comes back under both names. In the control the `get` runs after her submit.
"""

import os
import signal

from harness import Verdict, fill, need, said, until
from harness.by_hand import Site, main
from harness.site_steps import artists, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, others=("reader", "ann", "bob"))
    hers, his = artists(site)
    (hers / "a/1").unlink()
    (hers / "b/big").write_bytes(os.urandom(30 << 20))
    submit = site.spawn("ann", "submit", hers, "--delete")
    staged = until(20, lambda: list((site.root / "show").rglob(".countdown-staged*")), 0.002)
    need(staged, "her file was not staged")
    # This stands for a slow upload.
    submit.send_signal(signal.SIGSTOP)
    site.ok("bob", "submit", fill(his, {"a/2": "his take"}))
    if not control:
        site.ok("ann", "get", "show", hers, "--delete")
    submit.send_signal(signal.SIGCONT)
    need(submit.wait(40) == 0, "her submit failed")
    need(site.ok("nas", "ls", "show", "a").split() == ["2"], "her deletion was not published")

    site.ok("ann", "get", "show", hers, "--delete")
    later = site.run("ann", "submit", fill(hers, {"top": "other work"}))
    names = site.ok("nas", "ls", "show", "a").split()
    return names == ["2"], f"her next `submit` gave {said(later)}, and `a` has {names}"


main(trial)
