#!/usr/bin/env python3
"""A delivery replaces a file, and another owner prunes. A reader that stays in the pruned version still
gets the old bytes. In the control the receiver prunes."""

import urllib.error
import urllib.request

from harness import CONTROL, Studio, main, need


def read(url: str) -> bytes | int:
    try:
        with urllib.request.urlopen(url) as answer:
            return bytes(answer.read())
    except urllib.error.HTTPError as refusal:
        return refusal.code


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    url = s.gateway(s.grant("peer-1", "--follow"), "--pin")
    need(read(f"{url}plates/0") == b"plate 0", "the gateway reads nothing")
    s.confirmed(s.writer("plates", "--overwrite"), "plates/1", b"retake", "--replace")
    s.ok("peer-1" if CONTROL else "peer-2", "prune", "show", "--keep", 1)
    got = read(f"{url}plates/1")
    return got != b"plate 1", f"the pruned file: {got!r}"


main(test, peers=2)
