#!/usr/bin/env python3
"""A second owner publishes one frame to a share of over 64 MiB, which has a sound full mirror. Then all is quiet.

The server's `/health` is 503 from then on, and every `mirror verify` exits with 6. The control's share is small.
"""

import http.client
import os
import time

from harness import IP, Verdict, said
from harness.by_hand import Site, main
from harness.site_steps import FILES


def trial(site: Site, control: bool) -> Verdict:
    site.group(("m1", "task"))
    site.join("nas")
    site.serve("nas", "--metrics", f"{IP}:9100")
    site.write("show", FILES | {"big": os.urandom((1 if control else 70) << 20)})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    site.ok("nas", "owners", "show", "--add", "task")
    site.write("scratch", {"c/1": "a frame"})
    site.shared("task", "scratch", "--path", "c", "--wait")
    time.sleep(5)

    verified = site.run("nas", "mirror", "verify", "show")
    probe = http.client.HTTPConnection(IP, 9100, timeout=20)
    probe.request("GET", "/health")
    health = probe.getresponse().status
    return (health, verified.returncode) == (
        200,
        0,
    ), f"`/health` is {health}; `verify` gave {said(verified)}"


main(trial)
