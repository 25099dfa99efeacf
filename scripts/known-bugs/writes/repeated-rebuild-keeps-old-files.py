#!/usr/bin/env python3
"""A rebuild of a mirrored share exits with 2, as a removed file stays. The same command then exits
with 0, and the file is still served. In the control one file is untouched."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"site/{n}": b"old %d" % n for n in range(12)})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.ok("peer-1", "share", show, "--name", "show", "--wait")
    (show / "site/11").unlink()
    fill(show, {f"site/{n}": b"new %d" % n for n in range(int(CONTROL), 11)})
    first, again = (s.run("peer-1", "share", show, "--name", "show") for _ in range(2))
    got = s.newest("site/11")
    return (
        again.returncode != 0 or got != b"old 11",
        f"exit {first.returncode}, then {why(again)}; a reader gets {got!r}",
    )


main(test, peers=2)
