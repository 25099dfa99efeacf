#!/usr/bin/env python3
"""Release 0.6 fetched a script, and the user ran `chmod -x`. The next `get` makes it executable
again, and says nothing.

Control: the copy's record is this release's.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    (fill(s.top / "show", {"hook": b"true"}) / "hook").chmod(0o755)
    s.show({})
    get, hook = ("get", s.count(99), s.top / "copy"), s.top / "copy/hook"
    s.ok("agent-1", *get)
    # As release 0.6 wrote it: without the marks about modes.
    for record in [] if CONTROL else (s.homes / "agent-1/cache/copies").iterdir():
        head, _, rest = record.read_bytes().partition(b"\0")
        rows = (rest[at : at + 33] for at in range(0, len(rest), 33))
        old = (row for row in rows if row[17:] not in (b"\2" * 16, b"\3" * 16))
        record.write_bytes(head + b"\0" + b"".join(old))
    hook.chmod(0o644)
    s.ok("agent-1", *get)
    return not hook.stat().st_mode & 0o100, f"the mode is {hook.stat().st_mode:o}"


main(test, peers=1)
