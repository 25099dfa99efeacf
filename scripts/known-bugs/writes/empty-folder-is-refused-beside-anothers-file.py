#!/usr/bin/env python3
"""Two jobs deliver while the folder's turn is taken. One has a file in the new folder `out/logs`, and the other has
that folder empty. Both must succeed. In the control they deliver one after the other.
"""

import fcntl

from harness import CONTROL, Studio, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    show, first, second = s.receiving(), s.writer(), s.writer()
    empty = s.local({})
    (empty / "logs").mkdir()
    # As a `share` holds it.
    with open(s.homes / "peer-1/publishing-show.lock", "a") as turn:
        if not CONTROL:
            fcntl.flock(turn, fcntl.LOCK_EX)
        one = s.spawn(
            s.line("agent-2", "put", first, s.local({"logs/a": b"log"}), "--path", "out"), "one"
        )
        need(
            until(
                20,
                lambda: any(
                    b"logs/a" in it.read_bytes() for it in show.glob(".countdown/.received/*/log")
                ),
            ),
            "no note",
        )
        if CONTROL:
            one.wait(30)
        two = s.spawn(s.line("agent-2", "put", second, empty, "--path", "out"), "two")
        until(3, lambda: two.poll() is not None)
    codes = one.wait(30), two.wait(30)
    return codes == (0, 0), f"the puts gave {codes}: {s.log('two').strip()!r}"


main(test)
