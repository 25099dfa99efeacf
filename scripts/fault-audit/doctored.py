"""Shows that every check can fail: a record just within the promises, and ways to spoil it."""

import zlib

import judge

CONTENT = b"a plate"
CONTENTS = {None: CONTENT} | {root: root.encode() for root in ["old", "first", "last", "late"]}


def line(kind, start=0, **fields):
    return {"kind": kind, "cap": "a", "at": start, "start": start, "end": start + 1, **fields}


def served(times, start, cap="a"):
    return [line("reply", start, cap=cap, peer=0, outcome="Served")] * times


def read(outcome="Served", content=CONTENT, start=0, **fields):
    whole = {"root": None, "offset": 0, "length": 7, "adler32": zlib.adler32(content)}
    return line("read", start, outcome=outcome, **whole | fields)


def issue(cap, parent=None, start=0, share="reel", pinned=False):
    return line("issue", start, cap=cap, reads=100, parent=parent, share=share, pinned=pinned)


def opened(root, start, cap="follower"):
    return line("open", start, cap=cap, root=root)


def probe(root):
    return line("reply", cap="follower", peer=0, outcome="Served", head=root.encode().hex())


def lying(cap="follower", batches=1):
    return line("lying", caps=[cap], batches=batches) | {"at": 9}


def revoke(start, revoked=0, outstanding=64):
    return line("revoke", start, receipt={"revoked": revoked, "outstanding": outstanding})


def tree(state="revoked", served=64, returned=36, kind="tree", **fields):
    view = {"id": "a", "state": state, "pooled": False, "granted": 100, "served": served}
    view |= {"returned": returned, "free": 0, "delegated": 0, "outstanding": 0, "forfeited": 0}
    return line(kind, 90, caps=[view | {"version": "reel"} | fields])


SOUND = [
    issue("a"),
    issue("child", "a"),
    *[line("publish", at, root=root) for at, root in [(0, "old"), (2, "first"), (6, "last")]],
    line("publish", 20, root="late"),
    issue("follower", start=4, share="show"),
    issue("pin", "follower", 7, "show", pinned=True) | {"start": 5},
    revoke(10) | {"cap": "follower"},
    opened("first", 5),
    opened("last", 7),
    opened("first", 8, "pin"),
    probe("last"),
    read(content=b"first", cap="follower", root="first"),
    read("Replaced", start=7, cap="pin", root="first"),
    line("ask_to_revoke", 10),
    revoke(10, revoked=2),
    line("no_majority", 20, peers=[0]) | {"end": 40},
    *served(64, 30),
    line("merger_fault"),
    line("merged", batches=1),
    read(),
    read("Revoked", start=50),
]
LIES = [line("lie", 5, lie=lie, to=to) for lie, to in judge.LIES]
APPOINTED = line("appointed")
SPOILED = [
    (judge.revocations_stay, [revoke(50, revoked=1)]),
    (judge.revocations_stay, [tree(state="live")]),
    (judge.revocations_stay, [tree(state="live", kind="look")]),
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
    (judge.bytes_match, [read(content=b"first", root="last")]),
    (judge.versions_were_named, [opened("old", 4)]),
    (judge.versions_were_named, [opened("late", 30)]),
    (judge.versions_were_named, [opened("last", 30, "pin")]),
    (judge.versions_were_named, [probe("old")]),
    (judge.versions_were_named, [tree(id="follower", version="late")]),
    (judge.versions_never_go_back, [opened("first", 9)]),
    (judge.refusals_are_true, [read("Replaced")]),
    (judge.refusals_are_true, [read("Replaced", start=7, root="last")]),
    (judge.refusals_are_true, [read("Revoked")]),
    (judge.refusals_are_true, [read("NoSuchPath")]),
    (judge.nothing_crashes, [line("crash", node="grantor", code=101)]),
    (judge.batches_were_merged, [line("merger_fault")]),
    (judge.batches_were_merged, [line("merger_fault"), line("merged", batches=0)]),
    (judge.mergers_lied, [lying(), *LIES]),
    (judge.mergers_lied, [lying(), *LIES[1:], APPOINTED]),
    (judge.mergers_lied, [lying(batches=0), *LIES, APPOINTED]),
    (judge.lies_cost_only_time, [lying(), read("NoMajority", cap="follower")]),
    (judge.lies_cost_only_time, [lying("a"), tree(served=65)]),
    (judge.lies_cost_only_time, [lying("a"), tree(forfeited=1)]),
    (judge.lies_cost_only_time, [lying("a"), tree(outstanding=1)]),
]


def check_the_judge():
    sound = judge.Record(CONTENTS, [*SOUND, tree(), lying("a"), *LIES, APPOINTED])
    for check in judge.CHECKS:
        assert not any(check(sound)), check.__name__
    for check, lines in SPOILED:
        assert any(check(judge.Record(CONTENTS, SOUND + lines))), (check.__name__, lines[0])
    assert {check for check, _ in SPOILED} == set(judge.CHECKS)
