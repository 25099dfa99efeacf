#!/usr/bin/env python3
"""The owner may write in `out`, but not in the top of its shared folder. `share` works, and
`receive` is refused. The control's top folder is open."""

import subprocess

from harness import CONTROL, Studio, fill, main, need, why

AS_A_USER = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]


def test(s: Studio) -> tuple[bool, str]:
    folder = fill(s.top / "show", {"out/notes": b"-"})
    folder.chmod(0o755 if CONTROL else 0o555)
    shared, received = (
        subprocess.run([*AS_A_USER, *s.line("peer-1", *words)], capture_output=True)
        for words in (["share", folder, "--name", "show"], ["receive", "show", "--folder", folder])
    )
    need(shared.returncode == 0, why(shared))
    return received.returncode == 0, f"`receive`: {why(received)}"


main(test)
