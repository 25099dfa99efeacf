#!/usr/bin/env python3
"""The owner renames a movie. `get --delete` fetches all of it again, and so runs out of its count, though
docs/get.md says that a renamed file is copied locally.

Control: one `get --delete --watch` sees both versions.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    movie = os.urandom(20 * MIB)
    studio.share({"cut.mov": movie, "notes.txt": b"notes"})
    copy = studio.top / "copy"
    words = ["get", studio.grant("--follow", reads=32), copy, "--delete"]
    if CONTROL:
        studio.spawn(studio.line("agent-1", *words, "--watch"), "get")
        need(until(30, lambda: "version 1:" in studio.log("get")), "no first copy")
    else:
        studio.ok("agent-1", *words)
    (studio.folder / "cut.mov").rename(studio.folder / "final.mov")
    studio.share({})
    if CONTROL:
        need(until(30, lambda: "version 2" in studio.log("get")), "no update")
        saw = studio.log("get").splitlines()[-1]
    else:
        saw = why(studio.run("agent-1", *words))
    has_come = (copy / "final.mov").exists() and (copy / "final.mov").read_bytes() == movie
    return has_come, f"the copy has the new name: {has_come}; {saw}"


main(test)
