#!/usr/bin/env python3
"""An ACL shuts one user out of `out`. A retake replaces a file there. That user must not be able to read the first
take. In the control the folder's mode shuts the user out.
"""

import os
import subprocess

from harness import CONTROL, Studio, fill, main


def test(s: Studio) -> tuple[bool, str]:
    os.umask(0o022)
    s.top.chmod(0o755)
    show = s.receiving(fill(s.top / "show", {"out/earlier": b"earlier"}))
    s.system(*(["chmod", "750"] if CONTROL else ["setfacl", "-m", "u:3005:---"]), show / "out")
    cap = s.writer()
    s.confirmed(cap, "out/f", b"first take")
    s.confirmed(cap, "out/f", b"retake")
    search = [
        "setpriv",
        "--reuid=3005",
        "--regid=3005",
        "--clear-groups",
        "grep",
        "-rls",
        "first take",
        str(show),
    ]
    found = subprocess.run(search, capture_output=True, text=True).stdout.split()
    return not found, f"the user can read {found}"


main(test)
