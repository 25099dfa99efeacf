#!/usr/bin/env python3
"""A `ThreadPoolExecutor` delivers files of a cancelled transaction: from a future's callback, and if one
task starts the transaction and the next one writes. In the control each is a single task."""

from harness import CONTROL, Studio, main, need, why

JOB = """
import contextlib, threading
from concurrent.futures import ThreadPoolExecutor
def write(name):
    fs.pipe_file(f"{sys.argv[1]}/out/{name}", b"take")
def in_pool(*call):
    pool.submit(*call).result()
pool, go, control = ThreadPoolExecutor(1), threading.Event(), sys.argv[2] == "True"
in_pool(int)
with contextlib.suppress(KeyError), fs.transaction:
    if control:
        in_pool(write, "callback")
    else:
        pool.submit(go.wait).add_done_callback(lambda _: write("callback"))
    go.set()
    in_pool(int)
    raise KeyError
steps = [fs.start_transaction, lambda: write("step"), lambda: fs.transaction.complete(False)]
for task in [lambda: [it() for it in steps]] if control else steps:
    in_pool(task)
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    done = s.run_python(JOB, s.writer(), CONTROL)
    need(done.returncode == 0, why(done))
    escaped = [it for it in ("callback", "step") if s.newest(f"out/{it}") == b"take"]
    return not escaped, f"cancelled transactions delivered {escaped}"


main(test)
