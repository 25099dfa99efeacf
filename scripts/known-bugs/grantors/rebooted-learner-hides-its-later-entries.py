#!/usr/bin/env python3
"""`grantor add` vouches for a sole grantor's old folder, although a learner has a later revocation.

The addition of a second grantor is given up, so that one stays a learner and goes on copying the log.
A grant is revoked. The power fails, and the voter comes back from an older copy of its folder. The founder
runs `grantor add` for it, which must be refused, as the learner has seen later entries. But the learner has
rebooted too, and says that it has applied nothing. The revoked grant reads again.

`--control` lets the learner keep its witness, as if only the voter's machine had failed.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from harness import Verdict, need, system, until, why
from harness.by_hand import Site, main

NEWCOMER = "127.9.9.8"


def trial(s: Site, control: bool) -> Verdict:
    s.found()
    s.join("owner")
    s.join("reader")
    s.join("boss", "--admin")
    s.serve("owner")
    s.write("show", {"f": "secret"})
    s.shared("owner", "show")
    cap = s.ok("owner", "grant", "show", "--to", "reader", "--reads", 1000)
    for name in "g2", "g3":
        s.ok("admin", "grantor", "remove", s.endpoints[name].split("@")[0])
        s.kill(name)

    s.stop("owner")

    # A firewall keeps the newcomer from copying the log, until the founder has given up.
    learner = s.grantor("new", "--dial-from", NEWCOMER)
    rule = f"ip saddr {NEWCOMER} drop"
    system("nft", f"table ip wall {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
    adding = s.spawn("admin", "grantor", "add", learner)
    time.sleep(3)
    adding.send_signal(signal.SIGINT)
    adding.wait()
    s.stop("g1")
    shutil.copytree(s.home("g1") / "grantor", s.root / "copy")
    s.start("g1")
    system("nft", "flush", "ruleset")

    need(until(30, lambda: not s.run("boss", "revoke", cap, "--wait").returncode), "no revocation")
    need(until(30, lambda: "has a leader" in s.log("new")), "the learner never follows")
    time.sleep(3)
    s.kill("g1", "new")
    shutil.rmtree(s.home("g1") / "grantor")
    shutil.copytree(s.root / "copy", s.home("g1") / "grantor")
    if not control:
        for witness in Path(os.environ["COUNTDOWN_RUNTIME_DIR"]).rglob("*witness*"):
            witness.unlink()
    for name in "new", "g1":
        s.start(name)
    time.sleep(3)
    added = s.run("admin", "grantor", "add", s.endpoints["g1"])
    if added.returncode:
        return True, f"`grantor add` gave {why(added)}"
    s.start("owner")
    read = until(15, lambda: s.run("reader", "cat", cap, "f").stdout)
    return not read, f"`grantor add` gave {why(added)}, and the revoked grant read {read!r}"


main(trial)
