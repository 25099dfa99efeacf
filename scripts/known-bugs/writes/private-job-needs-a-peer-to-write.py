#!/usr/bin/env python3
"""A private job has exactly the reads that its input takes. It then makes its render folder, beside the scene.

The overlay looks that name up in the input, which is refused with no unit left. The job gets EDQUOT on its own disk.

Control: the job is not private.
"""

from harness import CONTROL, Studio, Verdict, main, why

JOB = """
cat "$COUNTDOWN_INPUT/sh010/scene" "$COUNTDOWN_INPUT/sh010/texture"
mkdir -p "$COUNTDOWN_OUTPUT/sh010/renders"
echo frame > "$COUNTDOWN_OUTPUT/sh010/renders/f.0001.exr"
"""


def test(s: Studio) -> Verdict:
    s.receiving()
    s.show({"sh010/scene": b"scene", "sh010/texture": b"texture"})
    cap, output = s.count(2), s.writer("sh010/renders", to="agent-1")
    options = "--output", output, "--at", s.top / "at", *["--private"] * (not CONTROL)
    done = s.run("agent-1", "run", cap, *options, "--", "sh", "-ec", JOB)
    return not done.returncode, f"the job read {done.stdout!r}, and `run` gives {why(done)}"


main(test)
