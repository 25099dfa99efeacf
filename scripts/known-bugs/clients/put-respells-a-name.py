#!/usr/bin/env python3
"""A job delivers a scene and its texture, whose name has a combining accent. In a download the scene finds no texture.

Control: the owner shares the same files.
"""

from harness import *

NAME = "cafe\u0301.png"


def test(studio: Studio) -> Verdict:
    files: Files = {"out/scene": NAME.encode(), f"out/{NAME}": b"texture"}
    studio.share({"plate": b"plate"} | (files if CONTROL else {}))
    if not CONTROL:
        studio.ok("agent-1", "put", studio.writer(), fill(studio.top / "job", files))
    studio.ok("agent-1", "get", studio.grant(), studio.top / "copy")
    out = studio.top / "copy" / "out"
    named = (out / "scene").read_bytes().decode()
    return (out / named).exists(), f"the scene names {named!a}, beside {sorted(os.listdir(out))!a}"


main(test)
