#!/usr/bin/env python3
"""A colleague has submitted `plates/2`, and an artist has edited her older copy of it. `submit --dry-run` lists her change and exits
with 0, with no word of the conflict for which `submit` is then refused. In the control he has changed another file."""

from harness import CONTROL, Studio, main, said


def test(s: Studio) -> tuple[bool, str]:
    hers, his = s.artists()
    (his / ("plates/3" if CONTROL else "plates/2")).write_bytes(b"his final")
    s.ok("agent-2", "submit", his)
    (hers / "plates/2").write_bytes(b"her edit")
    dry, real = (s.run("agent-1", "submit", hers, *it) for it in (["--dry-run"], []))
    return dry.returncode == real.returncode or bool(
        dry.stderr
    ), f"the dry run: {said(dry)}; `submit`: {said(real)}"


main(test)
