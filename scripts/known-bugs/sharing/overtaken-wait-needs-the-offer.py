#!/usr/bin/env python3
"""The only mirror misses the offer of a job's version, and completes a later one that has the job's frame. The job's
`--wait` must succeed. In the control no later version comes.
"""

import signal

from harness import CONTROL, fill, main, need, until


def test(s):
    def share(job):
        folder = fill(s.top / f"job-{job}", {f"sh{job}/1": b"frame %d" % job})
        return "share", folder, "--name", "show", "--path", f"sh{job}", "--allow-unmirrored"

    s.ok("peer-1", "share", fill(s.top / "show", {"plate": b"plate"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.ok("peer-2", "mirror", "allow", "peer-1", "--bytes", "1")
    wait = s.spawn(s.line("peer-1", *share(1), "--wait"), "wait")
    need(until(20, lambda: "shared show" in s.log("wait")), "the job did not publish")
    wait.send_signal(signal.SIGSTOP)
    if not CONTROL:
        s.ok("peer-1", *share(2))
    s.ok("peer-2", "mirror", "allow", "peer-1", "--bytes", "1GiB")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    need((s.homes / "peer-2/mirrors/show/newest/sh1/1").exists(), "the mirror lacks the frame")
    wait.send_signal(signal.SIGCONT)
    return wait.wait(60) == 0, f"the wait exits {wait.returncode}: {s.log('wait')[-200:]!r}"


main(test, peers=2)
