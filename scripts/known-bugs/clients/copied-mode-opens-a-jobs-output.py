#!/usr/bin/env python3
"""A job gathers its frames with `cp -a stage/. "$COUNTDOWN_OUTPUT"`, and fails. Another user reads the kept output.

Control: it copies `stage/*`.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    os.umask(0o022)
    # As /tmp is.
    studio.top.chmod(0o1777)
    studio.share({"plate": b"plate"})
    stage = fill(studio.top / "private" / "stage", {"out/frame": b"unreleased"})
    stage.parent.chmod(0o700)
    job = f'cp -a {stage}/{"*" if CONTROL else "."} "$COUNTDOWN_OUTPUT"; echo "$COUNTDOWN_OUTPUT"; exit 9'
    done = studio.run(
        "agent-1", "run", studio.grant(), "--output", studio.writer(), "--", "sh", "-c", job
    )
    frame = Path(done.stdout.decode().strip(), "out/frame")
    need(done.returncode == 9 and frame.exists(), f"no kept output: {why(done)}")
    read = subprocess.run(
        ["cat", frame], capture_output=True, user=65534, group=65534, extra_groups=[]
    )
    return read.returncode != 0, f"another user reads {read.stdout!r}: {why(read)}"


main(test)
