#!/usr/bin/env python3
"""With the manual's options, every second `rclone sync` deletes the files that have a control code in their names.

The share has a name with a tab, and the `Icon` file with a carriage return that macOS gives a decorated folder.
The first `sync` copies both. The second takes its own copies for other names, deletes them, and exits with 0.
The fault lies in rclone's WebDAV code (1.60 and 1.73), and `--delete-before` avoids it. The script takes its
options from docs/gateway.md. A `sync` that fails is right too.

The control has plain names.
"""

import re
import shlex
import subprocess

from harness import CHECKOUT, CONTROL, Studio, Verdict, main, need


def test(studio: Studio) -> Verdict:
    names = ["Icon", "take 2.txt"] if CONTROL else ["Icon\r", "take\t2.txt"]
    studio.show({name: b"x" for name in ["plain.txt", *names]})
    url, copy = studio.gateway(studio.grant("peer-1")), studio.top / "copy"
    manual = (CHECKOUT / "docs/gateway.md").read_text()
    line = need(
        re.search(r"^rclone (?:copy|sync) (.*) DEST$", manual, re.M),
        "the manual has no rclone line",
    )
    sync = ["rclone", "sync", *shlex.split(line[1].replace("$URL", url)), copy]
    for turn in 1, 2:
        done = subprocess.run(sync, capture_output=True, timeout=60)
        lacking = [it for it in names if not (copy / it).exists()]
        if lacking and not done.returncode:
            return False, f"`sync` number {turn} exited with 0, and the copy lacks {lacking}"
    return True, "no `sync` lost a file in silence"


main(test)
