#!/usr/bin/env python3
"""A job's capability is revoked when it ends, as the manual says. The shot is rendered again, under a grant with `--overwrite`.

The retake does what the error advises. The control keeps the first capability.
"""

from harness import CONTROL, main, need, why


def test(studio):
    nas, folder = studio.show()
    node = studio.device("node", 0)
    node.host = ["env", f"TMPDIR={node.desk}"]
    nas.ok("receive", "show")
    plates, frames = (
        nas.grant(node, "--passes", 5),
        nas.grant(node, "--path", "comp.exr", "--writes", 100),
    )

    def render(take, *options):
        return node.run(
            "run",
            plates,
            "--output",
            frames,
            *options,
            "--",
            "sh",
            "-c",
            f'printf {take} > "$COUNTDOWN_OUTPUT/comp.exr"',
        )

    need(render("first").returncode == 0, "no first take")
    if not CONTROL:
        nas.ok("revoke", frames)
        frames = nas.grant(node, "--path", "comp.exr", "--writes", 100, "--overwrite")
    plain = advised = render("second")
    if plain.returncode and "put" in plain.stderr.replace("output", ""):
        return True, f"the error advises `put`: {why(plain)}"
    if plain.returncode:
        advised = render("second", "--replace")
    saw = f"run: {why(plain)}; as advised: exit {advised.returncode} {advised.stderr.splitlines()[0]!r}"
    return (folder / "comp.exr").read_text() == "second", saw


main(test)
