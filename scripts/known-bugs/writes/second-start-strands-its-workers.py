#!/usr/bin/env python3
"""A job makes a thread pool inside `start_transaction`, and starts afresh for a second try. Nothing that
the pool writes from then on is delivered, and the job exits with 0. The control has no second start."""

from harness import CONTROL, Studio, main, need, why

JOB = """
from multiprocessing.pool import ThreadPool
def write(name):
    fs.pipe_file(f"{sys.argv[1]}/out/{name}", b"take")
fs.start_transaction()
pool = ThreadPool(1)
if sys.argv[2] == "False":
    fs.start_transaction()
pool.map(write, ["inside"])
fs.end_transaction()
pool.map(write, ["after"])
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    done = s.run_python(JOB, s.writer(), CONTROL)
    need(done.returncode == 0, why(done))
    lost = [it for it in ("inside", "after") if s.newest(f"out/{it}") != b"take"]
    return not lost, f"the job: {why(done)}; the share lacks {lost}"


main(test)
