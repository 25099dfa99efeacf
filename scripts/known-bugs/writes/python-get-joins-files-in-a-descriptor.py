#!/usr/bin/env python3
"""A job fetches one plate after another to the path of a memory file. The second follows the first there.
In the control the job's file has a name."""

from harness import CONTROL, Studio, main, why

JOB = """
import os, tempfile
named, memory = tempfile.NamedTemporaryFile(), os.memfd_create("plate")
path = named.name if sys.argv[2] == "True" else f"/proc/self/fd/{memory}"
for plate in "01":
    fs.get_file(f"{sys.argv[1]}/plates/{plate}", path)
sys.stdout.buffer.write(open(path, "rb").read())
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-2", "--reads", 1000)
    done = s.run_python(JOB, cap, CONTROL)
    return done.stdout == b"plate 1", f"the job: {why(done)}; its file has {done.stdout!r}"


main(test)
