#!/usr/bin/env python3
"""A job's background writer fails amid its file, and the job's shell hides that. `run` delivers the
half, and exits with 0. In the control the shell passes the failure on."""

from harness import CONTROL, Studio, main


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    reads, writes = s.grant("peer-1"), s.writer(to="agent-1")
    fail, outlive = "(printf half > out/f; exit 1)", "while kill -0 $pid; do sleep 0.1; done"
    jobs = {
        "an orphan fails before the command ends": f"pid=$( {fail} & echo $!); {outlive}",
        "a leftover shell hides the failure": f"pid=$$; ({outlive}; {fail}; true) &",
    }
    passed = []
    for name, job in ({"the shell waits": f"{fail} & wait $!"} if CONTROL else jobs).items():
        script = f"cd $COUNTDOWN_OUTPUT; mkdir out; {job}"
        done = s.run("agent-1", "run", reads, "--output", writes, "--", "sh", "-c", script)
        passed += [name] * (done.returncode == 0 and s.newest("out/f") == b"half")
    return not passed, f"half a file is delivered if: {passed}"


main(test)
