#!/usr/bin/env python3
"""`get --delete --path sh010 sh020` keeps a copy. Once the owner has cut `sh020`, it updates nothing of `sh010`.

Control: the owner cuts a shot that is not in the copy.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    plates: Files = {f"sh0{it}0/plate": b"plate %d" % it for it in range(1, 7)}
    studio.share(plates | {"sh010/bid": b"shared by mistake"})
    copy = studio.top / "copy"
    update = ["get", studio.grant("--follow"), copy, "--delete", "--path", "sh010", "sh020"]
    studio.ok("agent-1", *update)
    studio.share(
        {"sh030" if CONTROL else "sh020": None, "sh010/plate": b"retake", "sh010/bid": None}
    )
    done = studio.run("agent-1", *update)
    has = {it.name: it.read_bytes() for it in (copy / "sh010").iterdir()}
    return has == {"plate": b"retake"}, f"sh010 has {has}; {why(done)}"


main(test)
