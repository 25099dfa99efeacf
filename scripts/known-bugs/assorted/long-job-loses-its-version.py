#!/usr/bin/env python3
"""A job under run reads an unchanged input after 1,100 deliveries by others, and a restart of the peers. It must succeed. The control has 20."""

from harness import *


def test(s):
    s.show(frames("a", range(2)) | frames("b", range(2)))
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.ok("peer-1", "receive", "show")
    out = s.ok("peer-1", "grant", "show", "--to", "agent-2", "--path", "out", "--writes", 99999)
    m, go, frame = s.top / "m", s.top / "go", fill(s.top, {"frame": b"x"}) / "frame"
    s.mounts.append(m)
    work = f"cat {m}/a/f.0000.exr; until [ -e {go} ]; do sleep 1; done; cat {m}/b/f.0001.exr"
    job = s.spawn(
        s.line("agent-1", "run", s.grant("peer-1", "--follow"), "--at", m, "--", "sh", "-c", work),
        "job",
    )
    need(until(20, lambda: "frame" in s.log("job")), "the job did not start")
    for it in range(20 if CONTROL else 1100):
        s.ok("agent-2", "put", out, frame, "--path", f"out/{it}")
    for name in "peer-1", "peer-2":
        s.stop(name)
        s.start(name)
    go.touch()
    return not job.wait(40), f"`run` exited {job.returncode}: {s.log('job')[-200:]!r}"


main(test, peers=2)
