#!/usr/bin/env python3
"""A `get --delete` uses up its count halfway. The artist deletes a file that it brought. `submit --delete`
says "nothing has changed", with exit 0, and the file stays in the share. In the control the count is
enough."""

from harness import CONTROL, Studio, main, need, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    cap, ana = s.editor("agent-1", reads=40), s.top / "ana"
    s.ok("agent-1", "get", "show", ana, "--delete")
    s.show({f"plates/new-{n}": b"new %d" % n for n in range(60)})
    if CONTROL:
        s.ok("peer-1", "top-up", cap, "--reads", 1000)
    s.run("agent-1", "get", "show", ana, "--delete")
    gone = need(sorted(ana.glob("plates/new-*")), "nothing arrived")[0]
    gone.unlink()
    done = s.run("agent-1", "submit", ana, "--delete")
    is_right = bool(done.returncode) or gone.name not in s.listed()
    return is_right, f"`submit`: {why(done)}, {done.stdout!r}"


main(test)
