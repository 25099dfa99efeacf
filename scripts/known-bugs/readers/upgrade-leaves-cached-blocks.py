#!/usr/bin/env python3
"""If the program is upgraded under a running mount, that mount's blocks are never deleted.

A package manager renames the new program over the old one, as in a rolling upgrade. The mount then reads a
file, is unmounted, and its capability is revoked. The manual says that the blocks go within ten minutes. But
the mount could not start `purge-cache`, as its own path now ends in " (deleted)". They stay until the
device's next reader starts. To save the ten minutes, the script dates the cache's files an hour back.

The control leaves the program in place.
"""

import os
import shutil
import time

from harness import CONTROL, Studio, Verdict, main, need, until


def test(studio: Studio) -> Verdict:
    data = os.urandom(8 << 20)
    studio.show({"plate": data})
    installed, new = studio.top / "countdown", studio.top / "countdown.new"
    studio.binary = shutil.copy(studio.binary, str(installed))
    cap = studio.grant("peer-1")
    mount = studio.mounted(cap)
    if not CONTROL:
        os.rename(shutil.copy(installed, new), installed)
    need((mount / "plate").read_bytes() == data, "wrong bytes")
    time.sleep(1)
    studio.ok("agent-1", "unmount", mount)
    time.sleep(1)
    studio.ok("peer-1", "revoke", cap)
    cache = studio.homes / "agent-1/cache"

    def blocks() -> list[object]:
        return [it for it in cache.glob("blocks/*") if it.name != "tally"]

    for file in [*cache.glob("blocks/*"), *cache.glob("readers/*")]:
        os.utime(file, ns=(file.stat().st_mtime_ns - 3600 * 10**9,) * 2)
    until(75, lambda: not blocks(), 1)
    return (
        not blocks(),
        f"{len(blocks())} blocks are left; the mount's log ends {studio.log(mount.name)[-230:]!r}",
    )


main(test)
