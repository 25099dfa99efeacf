#!/usr/bin/env python3
"""An artist has fetched two shares into one folder. `submit` asks her to name one with `--under`, and then
publishes the other's file in it, with exit 0. All readers of that shot now have it. In the control the
other share has a folder of its own."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, _ = s.artists()
    other = s.local({"plates/secret": b"another client's"})
    s.ok("peer-1", "share", other, "--name", "other")
    s.ok("agent-1", "get", s.grant("peer-1", share="other"), s.top / "apart" if CONTROL else ana)
    done = s.run("agent-1", "submit", ana, "--under", "show")
    return "secret" not in s.listed(), f"`submit`: {why(done)}; the share has {s.listed()}"


main(test)
