#!/usr/bin/env python3
"""A device has used up a plain grant of the whole share. It then gets an edit grant of one shot, in a later version.

`cat`, `ls` and `get --path` by name ask only for that shot, which the new grant has whole. They are to work.

Control: the used-up grant is of another shot.
"""

from harness import CONTROL, Studio, Verdict, main, need, until, why


def test(s: Studio) -> Verdict:
    s.receiving()
    s.show({"refs/board": b"board"})
    terms = "--to", "agent-1", "--reads", 1, *(["--path", "refs"] if CONTROL else [])
    old = s.ok("peer-1", "grant", "show", *terms)
    s.ok("agent-1", "cat", old, "refs/board")
    need(until(10, lambda: s.status(old)["state"] == "exhausted"), "it is not used up")
    s.show({"plates/0": b"a later take"})
    s.editor("agent-1")
    get = "get", "show", s.top / "copy", "--path", "plates"
    commands = ("cat", "show", "plates/0"), ("ls", "show", "plates"), get
    failed = {it[0]: done for it in commands if (done := s.run("agent-1", *it)).returncode}
    return not failed, f"refused: {list(failed)} {[why(it) for it in failed.values()][:1]}"


main(test)
