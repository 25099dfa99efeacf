"""`grantor add` while the leader's disk hangs stops the group, so steady reads are refused.

The two other grantors are well, and reads are served until the command. `--control` leaves the disk alone.
"""

import time

from harness import CONTROL, IP, NAMES, Reader, Studio, Verdict, main, need


def test(studio: Studio) -> Verdict:
    studio.share("peer-1", {it: b"x" for it in NAMES})
    studio.give_grantors_disks()
    options = "--listen", f"{IP}:7009", "--founder", studio.ok("admin", "id")
    studio.nodes["new"] = {"command": studio.line("new", "grantor", "run", *options)}
    studio.start("new")
    cap = studio.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", "1m")
    reader = Reader(studio, "agent-1", cap)
    if not CONTROL:
        studio.hang_disk(studio.leader())
    reader.await_reads(400)
    need(not reader.refusals, "reads were refused before the command")
    began = time.monotonic()
    code = studio.run("admin", "grantor", "add", f"{studio.ok('new', 'id')}@{IP}:7009").returncode
    took = time.monotonic() - began
    reader.await_reads(300)
    refused = f"{len(reader.refusals)} reads were refused {reader.refusals[:1]}"
    return not reader.refusals, f"`grantor add` exited {code} after {took:.0f} s; {refused}"


main(test)
