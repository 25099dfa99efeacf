#!/usr/bin/env python3
"""A program holds a file of a copy open with O_RDWR, and writes nothing. The owner withdraws the file.
`get --delete --watch` calls that version complete, and does not name the file. The file also stays
through the next version, when it is closed.

Control: the program opens it only for reading.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"sh010/withdrawn.db": b"bids", "sh010/plate.exr": b"plate", "notes.txt": b"1"})
    copy = studio.top / "copy"
    studio.spawn(
        studio.line(
            "agent-1", "--json", "get", studio.grant("--follow"), copy, "--delete", "--watch"
        ),
        "get",
    )

    def await_version(number: int) -> None:
        marks = f'"version":{number}', f"version {number} is not complete"
        need(
            until(30, lambda: any(it in studio.log("get") for it in marks)), f"no version {number}"
        )

    await_version(1)
    with open(copy / "sh010/withdrawn.db", "rb" if CONTROL else "r+b"):
        studio.share({"sh010/withdrawn.db": None})
        await_version(2)
    studio.share({"notes.txt": b"22"})
    await_version(3)
    stays, is_named = (copy / "sh010/withdrawn.db").exists(), "withdrawn.db" in studio.log("get")
    return (
        not stays,
        f"version 3 is complete. The withdrawn file stays: {stays}. It was named: {is_named}",
    )


main(test)
