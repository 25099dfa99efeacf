#!/usr/bin/env python3
"""Another owner puts a `.countdownignore` in force that lists itself. The receiver cannot learn its
text, and `put` exits with 6. The control's file does not list itself."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    text = b"*.tmp\n" + b".countdownignore\n" * (not CONTROL)
    s.ok("peer-2", "share", fill(s.second_owner(), {".countdownignore": text}), "--name", "show")
    done = s.put(s.writer(), "out/f", b"frame")
    return done.returncode == 0, f"`put`: {why(done)}"


main(test, peers=2)
