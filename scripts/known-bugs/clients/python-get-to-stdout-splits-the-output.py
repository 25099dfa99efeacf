#!/usr/bin/env python3
"""A script fetches with `fs.get(path, "/dev/stdout")`, and its caller gathers the output in a temporary file.
The script exits with 0, but the caller gets no bytes. They go to a stray file such as `#123 (deleted)`.

Control: the caller gathers the output through a pipe.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"notes": b"notes"})
    studio.python()
    code = "import sys, countdown; countdown.CountdownFileSystem().get(sys.argv[1], '/dev/stdout')"
    line = [sys.executable, "-c", code, f"{studio.grant()}/notes"]
    env = os.environ | {"PYTHONPATH": str(CHECKOUT / "python/src")}
    with tempfile.TemporaryFile() as file:
        done = subprocess.run(
            line, env=env, stdout=subprocess.PIPE if CONTROL else file, check=True
        )
        file.seek(0)
        got = done.stdout if CONTROL else file.read()
    return got == b"notes", f"exit 0, and the caller gets {got!r}"


main(test)
