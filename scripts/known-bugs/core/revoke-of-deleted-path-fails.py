#!/usr/bin/env python3
"""`revoke --share --path` must not say that it found no grant of a path whose grants it has just revoked.

A shot is pulled: it is deleted and the share is published again (not in the control), and then its grants are revoked."""

import shutil

from harness import main, said


def trial(s, control):
    s.members("reader", serving=["nas"])
    s.share("nas", "reel", {f"sh0{shot}0/a": "x" for shot in range(1, 5)})
    s.ok("nas", "grant", "reel", "--to", "reader", "--path", "sh010", "--reads", 100)
    if not control:
        shutil.rmtree(s.root / "nas-reel/sh010")
        s.share("nas", "reel", {})
    done = s.run("nas", "revoke", "--share", "reel", "--path", "sh010", "--wait")
    return done.returncode == 0, f"`revoke` printed {done.stdout.strip()!r}, {said(done)}"


main(trial)
