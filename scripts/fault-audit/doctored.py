"""Shows that every check can fail: a record just within the promises, and ways to spoil it."""

import zlib

import judge

CONTENT = b"a plate"


def line(kind, start=0, **fields):
    return {"kind": kind, "cap": "a", "at": start, "start": start, "end": start + 1, **fields}


def served(times, start, cap="a"):
    return [line("reply", start, cap=cap, peer=0, outcome="Served")] * times


def read(outcome="Served", content=CONTENT, start=0):
    return line("read", start, outcome=outcome, offset=0, length=7, adler32=zlib.adler32(content))


def revoke(start, revoked=0, outstanding=64):
    return line("revoke", start, receipt={"revoked": revoked, "outstanding": outstanding})


def tree(state="revoked", served=64, returned=36):
    view = {"id": "a", "state": state, "pooled": False, "granted": 100, "served": served}
    view |= {"returned": returned, "free": 0, "delegated": 0, "outstanding": 0, "forfeited": 0}
    return line("tree", 90, caps=[view])


SOUND = [
    line("issue", reads=100, parent=None),
    line("issue", cap="child", reads=100, parent="a"),
    line("ask_to_revoke", 10),
    revoke(10, revoked=2),
    line("no_majority", 20, peers=[0]) | {"end": 40},
    *served(64, 30),
    line("merger_fault"),
    line("merged", batches=1),
    read(),
    read("Revoked", start=50),
]
SPOILED = [
    (judge.revocations_stay, [revoke(50, revoked=1)]),
    (judge.revocations_stay, [tree(state="live")]),
    (judge.leaks_are_bounded, served(1, 50, "child")),
    (judge.leaks_are_bounded, [revoke(15, outstanding=63)]),
    (judge.leaks_are_bounded, [revoke(15, outstanding=129)]),
    (judge.counts_hold, served(37, 0, "child")),
    (judge.counts_hold, [*served(37, 0), line("top_up", 50, reads=1)]),
    (judge.spent_units_are_charged, [tree(served=63, returned=37)]),
    (judge.spent_units_are_charged, [tree(returned=35)]),
    (judge.refused_without_majority, served(1, 30)),
    (judge.refused_without_majority, [revoke(25)]),
    (judge.bytes_match, [read(content=b"a plane")]),
    (judge.refusals_are_true, [read("Revoked")]),
    (judge.refusals_are_true, [read("NoSuchPath")]),
    (judge.nothing_crashes, [line("crash", node="grantor", code=101)]),
    (judge.batches_were_merged, [line("merger_fault")]),
    (judge.batches_were_merged, [line("merger_fault"), line("merged", batches=0)]),
]


def check_the_judge():
    for check in judge.CHECKS:
        assert not any(check(judge.Record(CONTENT, [*SOUND, tree()]))), check.__name__
    for check, lines in SPOILED:
        assert any(check(judge.Record(CONTENT, SOUND + lines))), (check.__name__, lines[0])
    assert {check for check, _ in SPOILED} == set(judge.CHECKS)
