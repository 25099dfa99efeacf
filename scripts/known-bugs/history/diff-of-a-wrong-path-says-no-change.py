#!/usr/bin/env python3
"""A frame has changed since version 1. The supervisor asks `diff --path` about it by the path that the studio's
scripts use, through the link `latest`, then by its path on the server's disk, and then with a typo. Each time
`diff` prints "0 changes" and exits with 0, and `log` lists no change. `revert` exits with 3 for the typo. In the
control the frame is named by its real path in the share."""

import os

from harness import CONTROL, Studio, main, said


def test(s: Studio) -> tuple[bool, str]:
    folder = s.top / "show"
    (folder / "sh010").mkdir(parents=True)
    os.symlink("v001", folder / "sh010/latest")
    s.show({"sh010/v001/f.1001.exr": b"first take"})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.show({"sh010/v001/f.1001.exr": b"second take"})
    paths = ["sh010/latest/f.1001.exr", f"{folder}/sh010", "sh01O"]
    wrong = []
    for path in ["sh010/v001/f.1001.exr"] if CONTROL else paths:
        for command in ("diff", "show", 1, "--path", path), ("log", "show", path):
            done = s.run("peer-1", *command)
            if not done.returncode and b"f.1001.exr" not in done.stdout:
                wrong.append(f"{command[0]} {path.replace(str(s.top), '')}: {said(done)}")
    return not wrong, f"reported as unchanged: {wrong or 'nothing'}"


main(test, peers=2)
