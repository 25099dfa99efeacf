"""A member that reads its team's grant just before `grant` confirms it exits 6, though `grant` exits 0.

The manual says that such reads wait. A full pipe holds the confirmation back for at most half a second.
Control: the grant is to the device itself, and its read does wait.
"""

import os
import re
import subprocess
import threading

from harness import CONTROL, NAMES, Studio, main, need, until, why


def test(s: Studio) -> tuple[bool, str]:
    s.share("peer-1")
    s.ok("admin", "team", "add", "farm")
    s.ok("admin", "team", "member", "farm", "agent-1")
    to = "agent-1" if CONTROL else "team:farm"
    source, sink = os.pipe()
    os.write(sink, b"\n" * 65536)
    line = s.line("peer-1", "grant", "show", "--to", to, "--reads", 100)
    grant = subprocess.Popen(line, stdout=sink, start_new_session=True)
    s.started.append(grant)
    row = until(20, lambda: re.search(to + r" +(\w{16})", s.ok("admin", "access", "show")))
    cap = need(row, "nothing was issued")[1]
    threading.Timer(0.5, os.read, (source, 65536)).start()
    read = s.run("agent-1", "cat", cap, NAMES[0])
    need(not grant.wait(30), "the grant failed")
    return read.stdout == NAMES[0], f"`grant` exited 0, and the read gave {why(read)}"


main(test)
