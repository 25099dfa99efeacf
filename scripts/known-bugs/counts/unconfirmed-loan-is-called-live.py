"""A killed `grant` leaves a loan that `show` and `access` call live, and whose reads blame no peer: `()`.

The refusal advises a renewal or a top-up. The first is refused, and the second changes nothing.
Control: the `grant` is left to finish.
"""

import os
import re
import subprocess

from harness import CONTROL, NAMES, Studio, main, need, until, why


def test(s: Studio) -> tuple[bool, str]:
    s.share("peer-1")
    # A full pipe holds the command between the loan and its confirmation.
    source, sink = os.pipe()
    os.write(sink, b"\n" * 65536)
    line = s.line("peer-1", "grant", "show", "--to", "agent-1", "--reads", 100)
    grant = subprocess.Popen(line, stdout=sink, start_new_session=True)
    s.started.append(grant)
    row = until(20, lambda: re.search(r"agent-1 +(\w{16})", s.ok("admin", "access", "show")))
    cap = need(row, "nothing was issued")[1]
    if CONTROL:
        os.read(source, 65536)
    else:
        grant.kill()
    grant.wait()
    read, state = s.run("agent-1", "cat", cap, NAMES[0]), s.show(cap)["state"]
    return "do not answer" not in read.stderr, f"`show` says {state}, and a read gave {why(read)}"


main(test)
