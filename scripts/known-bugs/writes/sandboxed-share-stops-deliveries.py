#!/usr/bin/env python3
"""One `share` runs where `out` is bound onto itself, as under systemd's `ReadOnlyPaths=`. No disk has left, so a
`put` into `out` must succeed. In the control `share` has no such mount.
"""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = s.receiving(fill(s.top / "show", {"out/earlier": b"earlier"}))
    sandbox = (
        []
        if CONTROL
        else ["unshare", "-m", "sh", "-c", 'mount --bind -r "$0" "$0" && exec "$@"', show / "out"]
    )
    s.system(*sandbox, *s.line("peer-1", "share", show, "--name", "show"))
    done = s.put(s.writer(), "out/f", b"frame")
    return done.returncode == 0, f"`put` gave {why(done)}"


main(test, mounts=True)
