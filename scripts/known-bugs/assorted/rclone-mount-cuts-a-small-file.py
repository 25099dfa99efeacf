#!/usr/bin/env python3
"""rclone mounts a following gateway, and lists a file. The file is replaced by a longer one, of
under 128 MiB. A reader gets the new bytes, cut at the old size.

Control: rclone lists the file only after the change.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    s.show({"cut": b"1" * 100})
    url, place = s.gateway(s.grant("peer-1", "--follow")), s.top / "rclone"
    place.mkdir()
    cache = "--vfs-cache-mode", "full", "--cache-dir", s.top / "cache"
    s.spawn(["rclone", "mount", *cache, "--http-url", url, ":http:", place], "rclone")
    s.mounts.append(place)
    need(until(20, lambda: os.path.ismount(place)), "no mount")
    need(CONTROL or (place / "cut").stat().st_size == 100, "no listing")
    s.show({"cut": b"2" * 200})
    need(until(20, lambda: len(s.system("curl", "-fs", url + "cut")) == 200), "no new version")
    done = subprocess.run(["cat", place / "cut"], capture_output=True, timeout=50)
    is_right = done.returncode != 0 or done.stdout in (b"1" * 100, b"2" * 200)
    return is_right, f"exit {done.returncode} with {len(done.stdout)} bytes"


main(test, peers=1)
