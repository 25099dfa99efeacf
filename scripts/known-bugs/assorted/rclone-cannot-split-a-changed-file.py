#!/usr/bin/env python3
"""rclone has copied a large file, which is then replaced. Its next copy, in several streams, is refused.

The script lowers the size from which rclone uses several. Control: `--multi-thread-streams 0`.
"""

import subprocess

from harness import CONTROL, Studio, main, need, system, until, why


def test(s: Studio) -> tuple[bool, str]:
    s.show({"movie": b"1" * (4 << 20)})
    url, copy, new = s.gateway(s.grant("peer-1", "--follow")), s.top / "copy", "2" * (5 << 20)
    remote = "--webdav-url", url, "--webdav-vendor", "owncloud", ":webdav:"
    streams = "--multi-thread-cutoff", "1M", "--multi-thread-streams", "0" if CONTROL else "4"
    sync = ["rclone", "--config", "/dev/null", "sync", *streams, *remote, str(copy)]
    system(*sync)
    s.show({"movie": new.encode()})
    need(until(20, lambda: system("curl", "-fs", url + "movie") == new), "no new version")
    done = subprocess.run(sync, capture_output=True, timeout=50)
    got = (copy / "movie").read_text()
    return got == new, f"{why(done)} with {len(got)} bytes"


main(test)
