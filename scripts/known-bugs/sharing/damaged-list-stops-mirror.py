#!/usr/bin/env python3
"""A mirror's `copies.json` is damaged. It must still copy the next version. In the control the file is whole."""

from harness import CONTROL, fill, main, places_of, until


def test(s):
    folder, home = fill(s.top / "show", {"a": b"day 1"}), s.homes / "peer-2"
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.stop("peer-2")
    if not CONTROL:
        (home / "copies.json").write_bytes(b"\0" * 20)
    s.start("peer-2")
    s.ok("peer-1", "share", fill(folder, {"b": b"day 2"}), "--name", "show", "--allow-unmirrored")
    has_come = until(15, lambda: places_of(b"day 2", home / "mirrors"))
    return (
        has_come,
        f"the new file is {'' if has_come else 'not '}copied; the mirror says {s.log('peer-2')[-200:]!r}",
    )


main(test, peers=2)
