#!/usr/bin/env python3
"""With the count used up, fsspec's `generic` filesystem says that a file is no file, and walks a folder
as empty. The package adapts `generic` only for `open`, and docs/python.md names only its `rsync`.

Control: the count has units left.
"""

from contextlib import suppress

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"sh010/plate.exr": b"plate", "notes.txt": b"notes"})
    fs, cap = studio.python(), studio.grant(reads=100 if CONTROL else 1)
    fs.cat_file(f"{cap}/notes.txt")
    import fsspec

    generic, folder = fsspec.filesystem("generic"), f"countdown://{cap}/sh010"
    questions = {
        "isfile": lambda: generic.isfile(f"{folder}/plate.exr"),
        "isdir": lambda: generic.isdir(folder),
        "walk": lambda: [name for _, _, names in generic.walk(folder) for name in names],
    }
    answers = {}
    for name, ask in questions.items():
        with suppress(PermissionError, RuntimeError):
            answers[name] = ask()
    return all(answers.values()), f"these answers came with no error: {answers}"


main(test)
