#!/usr/bin/env python3
"""A receiver's log has the `announcing` line that the builds from 31bb8f0e until 75ce77c9 wrote. The
receiver reads no further, and refuses the writer's retake. The control's log has no such line."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    show, cap = s.receiving(), s.writer()
    s.confirmed(cap, "out/first", b"first")
    s.confirmed(cap, "out/f", b"take")
    s.stop("peer-1")
    if not CONTROL:
        log, mark = next(show.glob(".countdown/.received/*/log")), '{"published"'
        log.write_text(log.read_text().replace(mark, '{"announcing":1}\n' + mark))
    s.start("peer-1")
    done = s.put(cap, "out/f", b"retake")
    return done.returncode == 0, f"the retake: {why(done)}"


main(test)
