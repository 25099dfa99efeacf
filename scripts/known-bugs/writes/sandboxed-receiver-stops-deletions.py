#!/usr/bin/env python3
"""The receiver's `serve` sees the shared folder as a bind mount, as under systemd's `ReadWritePaths=` or in a
container. After a delivery, the owner deletes one file of nine and shares from outside. That must succeed. In the
control `serve` has no such mount.
"""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = s.receiving()
    if not CONTROL:
        sandbox = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', str(show)]
        s.nodes["peer-1"]["command"][:0] = sandbox
    s.stop("peer-1")
    s.start("peer-1")
    s.confirmed(s.writer(), "out/f", b"frame")
    (show / "plates/0").unlink()
    done = s.run("peer-1", "share", show, "--name", "show")
    return done.returncode == 0, f"`share` gave {why(done)}"


main(test, mounts=True)
