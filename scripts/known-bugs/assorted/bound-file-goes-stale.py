#!/usr/bin/env python3
"""A container gets one file of a following mount by a bind mount. The owner changes that file.

Control: the owner changes another.
"""

from harness import CONTROL, Studio, fill, main, need, system, until


def test(s: Studio) -> tuple[bool, str]:
    s.show({"config": b"take 1", "notes": b"take 1"})
    place, bound = s.mounted(s.grant("peer-1", "--follow")), fill(s.top, {"bound": b""}) / "bound"
    system("mount", "--bind", place / "config", bound)
    need(bound.read_bytes() == b"take 1", "no first read")
    changed = "notes" if CONTROL else "config"
    s.show({changed: b"the retake"})
    need(until(20, lambda: (place / changed).read_bytes() == b"the retake"), "no new version")
    try:
        return True, f"the bound file gives {bound.read_bytes()!r}"
    except OSError as error:
        return False, f"the bound file gives: {error.strerror}"


main(test)
