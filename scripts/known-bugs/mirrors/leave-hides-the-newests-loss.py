#!/usr/bin/env python3
"""A publisher hands its share to another owner, and runs `leave`. No other peer has the files.

`leave` does not say so. In the control an administrator runs `remove`, which does.
"""

from harness import Verdict, need, said
from harness.by_hand import Site, main
from harness.site_steps import share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "ben")
    site.ok("nas", "owners", "show", "--add", "ben")
    done = site.run("admin", "remove", "nas") if control else site.run("nas", "leave")
    granted = site.run("ben", "grant", "show", "--to", "reader", "--reads", 100)
    need(done.returncode or granted.returncode == 6, f"`grant`: {said(granted)}")
    return done.returncode != 0 or "version 1" in done.stdout + done.stderr, said(done)


main(trial)
