#!/usr/bin/env python3
"""Three jobs under `run --private` each render a frame into the one folder that they may write.

One makes and deletes a lock beside its scene, one imports a module, and one queries a database.
Control: they only read those files.
"""

import sys

from harness import CONTROL, Studio, fill, main

PYTHON = f"env -u PYTHONDONTWRITEBYTECODE {sys.executable} -c"
JOBS = {
    "lock": "touch scene.lock && rm scene.lock",
    "import": f"{PYTHON} 'import tool'",
    "query": f"""{PYTHON} 'import sqlite3; sqlite3.connect("assets.db").execute("select 1")'""",
}


def test(s: Studio) -> tuple[bool, str]:
    s.receiving(fill(s.top / "show", {"sh010/tool.py": b"", "sh010/assets.db": b""}))
    reads = s.ok("peer-1", "grant", "show", "--to", "agent-2", "--reads", 1000)
    line = "run", reads, "--output", s.writer(), "--at", s.top / "at", "--private", "--", "sh", "-c"
    refused = []
    for name, step in JOBS.items():
        render = f"mkdir -p ../out && echo frame > ../out/{name}"
        script = f"cd $COUNTDOWN_INPUT/sh010 && {'cat *' if CONTROL else step} && {render}"
        if s.run("agent-2", *line, script).returncode:
            refused.append(name)
    return not refused, f"the jobs that delivered nothing: {refused}"


main(test)
