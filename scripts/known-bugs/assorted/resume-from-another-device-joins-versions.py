#!/usr/bin/env python3
"""A download stops halfway. The file changes, and the download is resumed with a bare range at
another device's gateway. It ends with half of each version.

Control: it is resumed on the same device.
"""

import subprocess

from harness import CONTROL, Studio, main, system


def test(s: Studio) -> tuple[bool, str]:
    s.show({"cut": b"1" * 100})
    part, first = s.top / "part", "agent-1" if CONTROL else "agent-2"
    cap = s.ok("peer-1", "grant", "show", "--to", first, "--reads", 9)
    system("curl", "-fsr0-49", "-o", part, s.gateway(cap, device=first) + "cut")
    s.show({"cut": b"2" * 100})
    code = subprocess.call(["curl", "-fsC-", "-o", part, s.gateway(s.count(9)) + "cut"])
    return code != 0 or len(set(part.read_bytes())) == 1, f"exit {code}: {part.read_text()}"


main(test)
