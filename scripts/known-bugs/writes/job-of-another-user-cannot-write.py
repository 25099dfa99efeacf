#!/usr/bin/env python3
"""Root's job gives its output folder to a user, and becomes that user. It cannot write there.

Control: it also gives that user the folder above.
"""

from harness import CONTROL, Studio, main, need, why

JOB = """chown 65534 "$COUNTDOWN_OUTPUT" {above} && exec setpriv --reuid=65534 --regid=65534 \
--clear-groups sh -c 'mkdir "$COUNTDOWN_OUTPUT/out" && printf frame > "$COUNTDOWN_OUTPUT/out/f"'"""


def test(s: Studio) -> tuple[bool, str]:
    # As /tmp is.
    s.top.chmod(0o1777)
    s.receiving()
    reads, writes = s.grant("peer-1"), s.writer(to="agent-1")
    job = JOB.format(above='"$COUNTDOWN_OUTPUT/.."' * CONTROL)
    done = s.run("agent-1", "run", reads, "--output", writes, "--", "sh", "-c", job)
    need(done.returncode == 0 or b"mkdir: " in done.stderr, why(done))
    return done.returncode == 0, why(done)


main(test)
