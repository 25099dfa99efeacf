#!/usr/bin/env python3
"""A job leaves an encoder that finishes its file, and a `--helper` that a signal ends meanwhile. The helper writes
nothing, so `run` must deliver. In the control the helper exits by itself.
"""

from harness import CONTROL, Studio, main, why

JOB = """
mkdir "$COUNTDOWN_OUTPUT/out"
"$0" $1 & helper=$!
(echo one; sleep 2; kill $helper; sleep 2; echo two) > "$COUNTDOWN_OUTPUT/out/movie" 2> /dev/null &
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    plates, cap = s.ok("peer-1", "grant", "show", "--to", "agent-2", "--reads", 1000), s.writer()
    s.system("cp", "/bin/sleep", s.top / "Xvfb")
    job = ["sh", "-c", JOB, s.top / "Xvfb", 1 if CONTROL else 30]
    done = s.run("agent-2", "run", plates, "--output", cap, "--helper", "Xvfb", "--", *job)
    return done.returncode == 0 and s.newest(
        "out/movie"
    ) == b"one\ntwo\n", f"`run` gave {why(done)}"


main(test, mounts=True)
