#!/usr/bin/env python3
"""A `submit` of a new file is killed just after its commit. A colleague fetches the file and deletes it.
The repeat brings it back, with exit 0. In the control the first `submit` ends by itself."""

from harness import CONTROL, Studio, fill, main, need, until, why


def test(s: Studio) -> tuple[bool, str]:
    ana, ben = s.artists()
    fill(ana, {"plates/new": b"hers"})
    # The receiver names the file after the commit, and only then answers.
    strace = s.inject("peer-1", "renameat,renameat2:delay_enter=150s", "-P", "new")
    submit = s.spawn(s.line("agent-1", "submit", ana, "--delete"), "submit")
    need(until(60, lambda: len(s.json("peer-1", "versions", "show")) > 1), "nothing was published")
    if not CONTROL:
        submit.kill()
    strace.terminate()
    need(bool(submit.wait()) != CONTROL, "`submit` did not end as planned")
    need(until(60, (s.top / "show/plates/new").exists), "the file got no name")
    s.ok("agent-2", "get", "show", ben, "--delete")
    (ben / "plates/new").unlink()
    s.ok("agent-2", "submit", ben, "--delete")
    done = s.run("agent-1", "submit", ana)
    return "new" not in s.listed(), f"`submit`: {why(done)}; the share has {s.listed()}"


main(test)
