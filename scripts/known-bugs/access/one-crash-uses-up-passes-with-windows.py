#!/usr/bin/env python3
"""`--passes 1 --windows 16` does not pay for one download and one crash of a peer.

A render job reads each file once through a gateway, from eight threads. After a quarter it stops reading to
compute, and the only peer is killed and starts again. It forfeits the spare units of each of the job's
windows, but the margin of `--passes` allows for one. The job's last files are refused.

`--control` leaves out `--windows`.
"""

import signal

from harness import CONTROL, Studio, Verdict, main, need, until
from harness.jobs import Job, plain_names

FILES, FIRST = 2800, 800


def test(s: Studio) -> Verdict:
    names = plain_names(FILES)
    s.show({name: name.encode() for name in names})
    windows = [] if CONTROL else ["--windows", 16]
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--passes", 1, *windows)
    url = s.gateway(cap, "--cache-mib", 0, "--disk-cache", 0)

    first = Job(url, names[:FIRST], 8, for_ever=False)
    first.wait()
    need(until(5, lambda: s.status(cap)["served"] >= FIRST), "the reads are not counted")
    s.stop("peer-1", signal.SIGKILL)
    s.start("peer-1")
    need(first.served() == FIRST, f"reads failed before the crash: {set(first.statuses)}")
    need(until(20, lambda: s.status(cap)["forfeited"]), "the crash forfeited nothing")
    rest = Job(url, names[FIRST:], 8, for_ever=False)
    rest.wait()

    count, refused = s.status(cap), FILES - FIRST - rest.served()
    return refused == 0, (
        f"{refused} of {FILES} files were refused; the count was {count['granted']}, and the crash "
        f"forfeited {count['forfeited']}; the capability is {count['state']}"
    )


main(test)
