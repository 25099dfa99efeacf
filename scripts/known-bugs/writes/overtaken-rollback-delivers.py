#!/usr/bin/env python3
"""A job starts a transaction. A helper thread runs one of its own on the same object. The job then
writes a bad frame and rolls back. The frame is delivered, and no warning names it.

Control: no helper runs.
"""

from harness import CONTROL, Studio, main, need, why

JOB = """
import threading
def helper():
    with fs.transaction:
        fs.pipe_file(f"{sys.argv[1]}/out/log", b"log")
transaction = fs.start_transaction()
if sys.argv[2] == "False":
    thread = threading.Thread(target=helper)
    thread.start()
    thread.join()
fs.pipe_file(f"{sys.argv[1]}/out/frame", b"bad")
transaction.complete(commit=False)
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    done = s.run_python(JOB, s.writer(), CONTROL)
    need(done.returncode == 0 or b"ransaction" in done.stderr, why(done))
    got = s.newest("out/frame")
    return got != b"bad" or b"out/frame" in done.stderr, f"{why(done)}; a reader gets {got!r}"


main(test)
