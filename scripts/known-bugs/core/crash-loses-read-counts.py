#!/usr/bin/env python3
"""The read log must count every read that a reader got, also if the peer is then killed.

In the control the peer is stopped with SIGTERM."""

import json
import signal
import urllib.request

from harness import main

FILES = 20
ROUNDS = 3


def trial(s, control):
    s.members("job", "nas")
    log, got = s.root / "reads", set()
    s.share("nas", "reel", {f"f{n}": str(n) for n in range(FILES * ROUNDS)})
    cap = s.ok("nas", "grant", "reel", "--to", "job", "--reads", 1000).split()[0]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    # The log is written once a second, which may happen just before one kill.
    for first in range(0, FILES * ROUNDS, FILES):
        s.serve("nas", "--read-log", log)
        url = s.start("job", "gateway", cap).split()[-1].rstrip("/")
        for name in (f"f{n}" for n in range(first, first + FILES)):
            opener.open(f"{url}/{name}").read()
            got.add(name)
        s.stop("nas", how=signal.SIGTERM if control else signal.SIGKILL)
        s.stop("job")
    lines = [json.loads(line) for line in log.read_text().splitlines()]
    missing = got - {line["path"] for line in lines if line.get("reads")}
    return not missing, f"{len(missing)} of {len(got)} files that were read have no count"


main(trial)
