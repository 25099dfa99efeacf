#!/usr/bin/env python3
"""A job runs under a following capability. Another node delivers 20 frames, and the owner prunes with the largest `--keep`.

Nothing in the job's paths ever changes. The control does not prune.
"""

from harness import CONTROL, NODE, SERVICE, fill, main, need, until


def test(studio):
    nas, _ = studio.show()
    node, other = studio.device("node", 0), studio.device("other", NODE)
    studio.device("mirror", SERVICE).serve().ok("mirror", "allow", "nas")
    nas.ok("mirror", "add", "show", "--to", "mirror")
    nas.ok("receive", "show")
    plates = nas.grant(node, "--follow", "--path", "sh010", "sh020", "--reads", 1000)
    frames = nas.grant(other, "--path", "renders", "--writes", 1000)
    script = 'touch began; until test -e go; do sleep 0.1; done; cat "$COUNTDOWN_INPUT/sh020/plate.1004.exr"'
    job = studio.spawn(node.line("run", plates, "--", "sh", "-c", script), "job")
    need(until(10, (studio.top / "began").exists), f"no job: {studio.log('job')}")
    for frame in range(20):
        other.ok(
            "put",
            frames,
            fill(other.desk / f"task{frame}", {f"f.{frame}.exr": str(frame)}),
            "--path",
            "renders",
        )
    if not CONTROL:
        nas.ok("prune", "show", "--keep", 16)
    until(12, lambda: False)
    (studio.top / "go").touch()
    code, said = job.wait(40), studio.log("job").strip().splitlines()[-1][:170]
    return code == 0 and said == "sh020 1004", f"the job exits {code}: {said!r}"


main(test)
