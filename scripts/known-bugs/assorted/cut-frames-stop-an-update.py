#!/usr/bin/env python3
"""A copy is kept with `get --delete --path a b/f.####.exr@1-2`. The owner cuts `b`, and withdraws a
file of `a`. The update exits 3 and changes nothing, so that file stays.

Control: the command names the folder `b`.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    show, copy = s.show(frames("a", range(9)) | frames("b", [1, 2])), s.top / "copy"
    paths = "a", "b" if CONTROL else "b/f.####.exr@1-2"
    get = "get", s.grant("peer-1", "--follow"), copy, "--delete", "--path", *paths
    s.ok("agent-1", *get)
    shutil.rmtree(show / "b")
    (show / "a/f.0000.exr").unlink()
    s.show({})
    done = s.run("agent-1", *get)
    return not (copy / "a/f.0000.exr").exists(), why(done)


main(test, peers=1)
