#!/usr/bin/env python3
"""`run --private` is killed with SIGKILL, as by a scheduler, and its capability is revoked. Its command lives on.

The command's own view is not unmounted, and nobody is left to empty the kernel's cache. So it goes on opening and
reading the revoked plate by its path.

Control: `run` has no `--private`.
"""

import os
import time

from harness import CONTROL, Studio, main, need, until

PLATE = os.urandom(3 << 20)
JOB = """
cat "$COUNTDOWN_INPUT/sh010/plate" >/dev/null && touch "$1/halfway"
until test -e "$1/go-on"; do sleep 0.1; done
cat "$COUNTDOWN_INPUT/sh010/plate" >"$1/later"; touch "$1/done"
"""


def test(s: Studio) -> tuple[bool, str]:
    s.show({"sh010/plate": PLATE})
    cap, private = s.grant("peer-1"), [] if CONTROL else ["--private"]
    words = "run", cap, *private, "--at", s.top / "fixed-path", "--", "sh", "-c", JOB, "job", s.top
    job = s.spawn(s.line("agent-1", *words), "job")
    need(until(20, (s.top / "halfway").exists), s.log("job"))
    job.kill()
    s.ok("peer-1", "revoke", cap, "--wait")
    time.sleep(10)
    (s.top / "go-on").touch()
    until(10, (s.top / "done").exists)
    later = s.top / "later"
    is_read = later.exists() and later.read_bytes() == PLATE
    return (
        not is_read,
        f"10 s after the revocation the job reads {'all' if is_read else 'none'} of the plate",
    )


main(test)
