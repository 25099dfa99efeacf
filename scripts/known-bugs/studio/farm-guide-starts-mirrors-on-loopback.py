#!/usr/bin/env python3
"""Follows docs/guides/farm-behind-mirrors.md on separate machines, with the `serve` that the guide gives.

The control adds `--listen`.
"""

import os
import re
from pathlib import Path

from harness import CONTROL, NODE, PLATES, SERVICE, fill, main, until


def test(studio):
    guide = (Path(os.environ["CHECKOUT"]) / "docs/guides/farm-behind-mirrors.md").read_text()
    is_bare = re.search(r"countdown serve\s*(`|&|$)", guide, re.M) and "--listen" not in guide
    address, there = studio.host()
    owner, cache = studio.admin, studio.device("cache-1", SERVICE, there)
    node = studio.device("render-1", NODE, studio.host()[1])
    owner.ok("share", fill(studio.top / "show", PLATES), "--name", "show", "--settle", 0)
    cache.start(
        ["serve", *([] if is_bare and not CONTROL else ["--listen", f"{address}:7401"])], "serving"
    )
    added = owner.run("mirror", "add", "show", "--on-demand", "--to", "cache-1")
    cap = owner.grant(node, "--reads", 1000)

    def is_used():
        node.ok("cat", cap, "sh010/plate.1001.exr")
        return any(
            (it.get("cache") or {}).get("bytes") for it in owner.json("mirror", "list", "show")
        )

    used, said = until(15, is_used), studio.log("cache-1-serve").strip()[:80]
    return (
        used,
        f"serve said {said!r}, mirror add exits {added.returncode}, and the mirror is {'used' if used else 'never used'}",
    )


main(test)
