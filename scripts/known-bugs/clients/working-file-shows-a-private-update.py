#!/usr/bin/env python3
"""A user closes a fetched file with `chmod 600`. `get --delete` gathers its new version in a
`.countdown-*.part` that every user can read. If the update is cut off, that file stays.

Control: the count lasts, so the update ends before the other user looks.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    def read_as_another(path: Path) -> bytes:
        line = ["cat", str(path)]
        return subprocess.run(
            line, user=1234, group=1234, extra_groups=[], capture_output=True
        ).stdout

    studio.top.chmod(0o755)
    os.umask(0o022)
    new, copy = os.urandom(30 * MIB), studio.top / "copy"
    studio.share({"cut.mov": b"first"})
    studio.ok("agent-1", "get", studio.grant(), copy)
    (copy / "cut.mov").chmod(0o600)
    studio.share({"cut.mov": new})
    done = studio.run("agent-1", "get", studio.grant(reads=99 if CONTROL else 25), copy, "--delete")
    need(done.returncode == (0 if CONTROL else 5), why(done))
    seen = b"".join(map(read_as_another, copy.iterdir()))
    blocks = sum(new[at : at + 64] in seen for at in range(0, len(new), MIB))
    return not blocks, f"another user reads {blocks} MiB of the new version"


main(test)
