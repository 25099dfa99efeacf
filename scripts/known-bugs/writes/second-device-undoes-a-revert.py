#!/usr/bin/env python3
"""An artist uses one fetched folder from two devices, as on a network disk. She deletes a file from the first.

The owner puts it back with `revert`. Later she renames another file, and submits that from the second device.
That device's own record still has the deleted file, so it is deleted again. `share` refuses to repeat a deletion
that somebody has taken back.
The control submits the rename from the first device.
"""

from harness import CONTROL, Studio, main, need, why


def test(studio: Studio):
    studio.receiving()
    studio.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    studio.ok("peer-1", "share", studio.top / "show", "--name", "show", "--wait")
    copy = studio.top / "copy"
    for name in "agent-1", "agent-2":
        studio.editor(name)
        studio.ok(name, "get", "show", copy, "--delete")
    (copy / "plates/1").unlink()
    studio.ok("agent-1", "submit", copy, "--delete", "--wait")
    studio.ok("peer-1", "revert", "show", "--to", 1)
    need(studio.newest("plates/1") == b"plate 1", "the revert brought nothing back")
    (copy / "plates/0").rename(copy / "plates/zero")
    done = studio.run("agent-1" if CONTROL else "agent-2", "submit", copy, "--delete")
    got = studio.newest("plates/1")
    return (
        got == b"plate 1",
        f"`submit`: {why(done)} {done.stdout!r}; the file that was put back: {got!r}",
    )


main(test, peers=2)
