#!/usr/bin/env python3
"""A mirror holds a take of eight days ago. While it is off, the owner puts that take back as version 3,
which can then be granted and read. A busy day makes 1,040 more versions. The group forgets version 1, and
with it that the mirror has the files of version 3, which can then not be granted. In the
control the mirror is on while version 3 is published.

It needs a C compiler, for the library that sets the grantors' calendar back."""

import shutil
import struct
from pathlib import Path

import harness
from harness import CONTROL, Studio, main, need, places_of, system, until, why

GOOD = b"the take that the client approved"
DAY = 86400


def give_the_grantors_a_calendar(s: Studio) -> Path:
    source = Path(harness.__file__).parents[3] / "testing/nemesis/skew.c"
    library, skew = s.top / "skew.so", s.top / "skew"
    system("cc", "-shared", "-fPIC", "-o", library, source, "-ldl")
    skew.write_bytes(struct.pack("q", -8 * DAY))
    for name in [it for it in s.nodes if it.startswith("grantor")]:
        s.stop(name)
        s.nodes[name]["command"][:0] = ["env", f"LD_PRELOAD={library}", f"SKEW_FILE={skew}"]
        s.start(name)
    need(until(30, lambda: not s.run("admin", "status").returncode), "no majority")
    return skew


def test(s: Studio) -> tuple[bool, str]:
    def share(*options: str) -> None:
        s.ok("peer-1", "share", folder, "--name", "show", *options)

    def read_version_3() -> bytes | str:
        grant = s.run("peer-1", "grant", "show", "--to", "agent-1", "--reads", 9, "--version", 3)
        if grant.returncode:
            return f"`grant`: {why(grant)}"
        cap = grant.stdout.decode().strip()
        done = s.cat(cap, "take")
        s.ok("peer-1", "revoke", cap)
        return why(done) if done.returncode else done.stdout

    skew = give_the_grantors_a_calendar(s)
    folder = s.show({"take": GOOD, "notes": b"notes"})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    shutil.copy2(folder / "take", s.top / "saved")
    (folder / "take").write_bytes(b"a second try")
    share("--wait")

    with open(skew, "r+b") as file:
        file.write(struct.pack("q", 0))
    if not CONTROL:
        s.stop("peer-2")
    shutil.copy2(s.top / "saved", folder / "take")
    share("--allow-revert", *["--wait"] * CONTROL)
    (s.top / "saved").unlink()
    (folder / "take").write_bytes(b"take 4")
    share()
    if not CONTROL:
        s.start("peer-2")

    for number in range(5, 1045):
        (folder / "take").write_bytes(b"take %d" % number)
        share(*["--wait"] * (number < 30 or number > 1040))
        if number == 30:
            need((early := read_version_3()) == GOOD, f"version 3 was never readable: {early}")

    before = read_version_3()
    prune = s.run("peer-1", "prune", "show", "--keep-within", "1d")
    copies = len(places_of(GOOD, s.homes / "peer-2"))
    saw = f"version 3 gives {before!r}; `prune`: {why(prune)}; the mirror then has {copies} copies"
    return before == GOOD and copies > 0, saw


main(test, peers=2, in_memory=True)
