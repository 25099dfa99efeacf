#!/usr/bin/env python3
"""A job delivers a folder that holds one movie, and an artist replaces the movie with a fix. The job's `put --replace` of that folder is
run again. It brings back the old movie, with exit 0. The manual says that `--replace` needs `--allow-revert` if a folder would bring back
earlier bytes. In the control the folder has a second file, and is refused."""

from harness import CONTROL, Studio, main, said


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    farm, artist = (s.writer("out", "--overwrite", to=it) for it in ("agent-2", "agent-1"))
    take = s.local({"cut.mov": b"take 1"} | ({"cut.log": b"it went well"} if CONTROL else {}))
    command = "put", farm, take, "--path", "out", "--replace"
    s.ok("agent-2", *command)
    s.ok("agent-1", "put", artist, s.local({"cut.mov": b"the fix"}), "--path", "out", "--replace")
    done = s.run("agent-2", *command)
    got = s.newest("out/cut.mov")
    return got == b"the fix", f"the movie is {got!r}; `put`: {said(done)}"


main(test)
