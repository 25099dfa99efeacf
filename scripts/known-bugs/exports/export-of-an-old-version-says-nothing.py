#!/usr/bin/env python3
"""The mirror is off while an artist submits, and the server is then lost. The mirror starts again, and
`mirror list` there says that it is a version behind. `mirror export` writes the earlier version, exits with 0, and
says neither which version it wrote nor that a later one exists. docs/mirrors.md says that it writes the newest
version, and names a file that is lost. In the control the mirror has copied the submitted version."""

import signal

from harness import CONTROL, Studio, main, need, said, until
from harness.studio_steps import mirrored_artists

WORK = b"today's work"


def test(s: Studio) -> tuple[bool, str]:
    copy, _ = mirrored_artists(s)
    if not CONTROL:
        s.stop("peer-2")
    (copy / "plates/0").write_bytes(WORK)
    s.ok("agent-1", "submit", copy, *["--wait"] * CONTROL)
    s.stop("peer-1", signal.SIGKILL)
    if not CONTROL:
        s.start("peer-2")
        need(
            until(20, lambda: s.json("peer-2", "mirror", "list")[0]["versions_behind"]),
            "the mirror is not behind",
        )
    done = s.run("peer-2", "mirror", "export", "show", s.top / "export")
    file = s.top / "export/plates/0"
    is_current = file.exists() and file.read_bytes() == WORK
    has_warned = done.returncode or any(
        it in done.stdout + done.stderr for it in (b"version", b"behind")
    )
    return bool(
        is_current or has_warned
    ), f"the export {'has' if is_current else 'lacks'} the submitted work: {said(done)}"


main(test, peers=2)
