#!/usr/bin/env python3
"""A script fetches two files with `fs.get(path, "/dev/stdout")`, and its caller appends the output to a log.
The script exits with 0. The log has lost its earlier lines and the first file.

Control: the caller gathers the output through a pipe.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"one": b"one\n", "two": b"two\n"})
    studio.python()
    cap, log = studio.grant(), fill(studio.top, {"out": b"earlier\n"}) / "out"
    code = "import sys, countdown\nfor it in sys.argv[1:]: "
    code += "countdown.CountdownFileSystem().get(it, '/dev/stdout')"
    line = [sys.executable, "-c", code, f"{cap}/one", f"{cap}/two"]
    env = os.environ | {"PYTHONPATH": str(CHECKOUT / "python/src")}
    with log.open("ab") as file:
        out = subprocess.PIPE if CONTROL else file
        file.write(subprocess.run(line, env=env, stdout=out, check=True).stdout or b"")
    got = log.read_bytes()
    return got == b"earlier\none\ntwo\n", f"exit 0, and the log has {got!r}"


main(test)
