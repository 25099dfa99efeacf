#!/usr/bin/env python3
"""One task of a transaction's pool fails, which ends the transaction. Another task writes its file just
after that, and the file is delivered. In the control it writes just before."""

from harness import CONTROL, Studio, main, need, why

JOB = """
import contextlib, threading
from concurrent.futures import ThreadPoolExecutor
is_rendered = threading.Event()
def render():
    is_rendered.wait()
    fs.pipe_file(f"{sys.argv[1]}/out/f", b"take")
with ThreadPoolExecutor(2) as pool:
    with contextlib.suppress(ZeroDivisionError), fs.transaction:
        slow = pool.submit(render)
        if sys.argv[2] == "True":
            is_rendered.set()
            slow.result()
        pool.submit(lambda: 1 / 0).result()
    is_rendered.set()
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    done = s.run_python(JOB, s.writer(), CONTROL)
    need(done.returncode == 0, why(done))
    got = s.newest("out/f")
    return got != b"take", f"after the failed transaction, a reader gets {got!r}"


main(test)
