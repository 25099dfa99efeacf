#!/usr/bin/env python3
"""rclone mounts a following gateway, and keeps to one version with `Countdown-Version`. A file grows,
and another rclone lists the newest version. The mount cannot read the file, though its size is right.

Control: no other rclone lists it.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    show = s.show({"cut": b"1" * 100})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.ok("peer-1", "share", show, "--name", "show", "--wait")
    url, place = s.gateway(s.grant("peer-1", "--follow")), s.top / "rclone"
    version = s.system("curl", "-fso", os.devnull, "-w", "%header{countdown-version}", url)
    place.mkdir()
    options = ["--http-headers", f"Countdown-Version,{need(version, 'no version')}"]
    options += ["--vfs-cache-mode", "full", "--cache-dir", str(s.top / "cache")]
    s.spawn(["rclone", "mount", *options, "--http-url", url, ":http:", place], "rclone")
    s.mounts.append(place)
    need(until(20, lambda: os.path.ismount(place)), "no mount")
    need((place / "cut").stat().st_size == 100, "no listing")
    s.show({"cut": b"2" * 200})
    need(until(20, lambda: len(s.system("curl", "-fs", url + "cut")) == 200), "no new version")
    need(CONTROL or s.system("rclone", "lsl", "--http-url", url, ":http:"), "no second listing")
    done = subprocess.run(["cat", place / "cut"], capture_output=True, timeout=25)
    return done.stdout == b"1" * 100, f"{len(done.stdout)} bytes, {why(done)}"


main(test, peers=2)
