"""Shows that every check can fail: a record just within the promises, and ways to spoil it."""

import zlib

import judge
import mirror_judge
import rolling
import write_judge
from reason_judge import SECOND, refusals_are_true
from verdict import CHECKS
from writers import RECEIVERS_FOLDER

CACHE = judge.CACHES[0]
CONTENT = b"a plate"
FRAME, TAKES = "round/job/frame", ["1021:1", "1021:2", "1123100:3"]
UNCOMMITTED = {"other/job/frame": "0:0"}
CONTENTS = {None: CONTENT} | {root: root.encode() for root in ["old", "first", "last", "late"]}


def line(kind, start=0, **fields):
    return {"kind": kind, "cap": "a", "at": start, "start": start, "end": start + 1, **fields}


def served(times, start, cap="a"):
    return [line("reply", start, cap=cap, peer=0, outcome="Served")] * times


def read(outcome="Served", content=CONTENT, start=0, **fields):
    whole = {"peer": None, "root": None, "offset": 0, "length": 7, "adler32": zlib.adler32(content)}
    return line("read", start, outcome=outcome, **whole | fields)


def issue(cap, parent=None, start=0, share="reel", pinned=False):
    terms = {"reads": 100, "parent": parent, "share": share, "pinned": pinned, "pooled": False}
    return line("issue", start, cap=cap, holder="agent", **terms)


def opened(root, start, cap="follower"):
    return line("open", start, cap=cap, root=root)


def probe(root):
    return line("reply", cap="follower", peer=0, outcome="Served", head=root.encode().hex())


def lying(cap="follower", batches=1):
    return line("lying", caps=[cap], batches=batches) | {"at": 9}


def revoke(start, revoked=0, outstanding=64):
    return line("revoke", start, receipt={"revoked": revoked, "outstanding": outstanding})


def fetches(times: int, start: int = 70, cap: str = "leaf") -> list[dict]:
    return [line("fetch", start, cap=cap, node="cache", share="reel", outcome="Served")] * times


def dismiss(outstanding: int = 100, bytes_left: int = 0, start: int = 60) -> dict:
    receipt = {"outstanding": outstanding, "bytes_left": bytes_left}
    return line("dismiss", start, node="cache", peer=CACHE, share="reel", **receipt)


def mirror_fault(cap: str = "spared", start: int = 0) -> dict:
    return line("mirror_fault", start, caps=[cap]) | {"at": start + 9}


def at_mirror(start: int, fetched: bool = False, times: int = 1) -> list[dict]:
    return [
        line("reply", start, cap="spared", peer=CACHE, outcome="Served", fetched=fetched)
    ] * times


def wrong_bytes(start: int = 0) -> dict:
    return line("wrong_bytes", start, peers=[CACHE]) | {"at": start + 9}


def tree(state="revoked", served=64, returned=36, kind="tree", **fields):
    view = {"id": "a", "state": state, "pooled": False, "granted": 100, "served": served}
    view |= {"returned": returned, "free": 0, "delegated": 0, "outstanding": 0, "forfeited": 0}
    return line(kind, 90, caps=[view | {"version": "reel"} | fields])


def late(seconds: int, outcome: str, **fields) -> dict:
    return read(outcome, start=seconds * SECOND, **fields)


def put(start: int, code: int, take: int = 1, cap: str = "writer", told: str = "") -> list[dict]:
    fields = {"cap": cap, "files": {FRAME: TAKES[take]}, "code": code, "told": told}
    return [line("send", start, **fields), line("put", start, **fields)]


def sight(start: int, files: dict[str, str], is_current: bool = True, path: str = "round") -> dict:
    return line("sight", start, place="a version", path=path, files=files, is_current=is_current)


def flood(before: int) -> dict:
    return line("flood", cap="writer", names=1200, before=before)


def write_leak(names: int) -> dict:
    return line("write_leak", cap="writer", outstanding=1, names=names)


def export(code: int, is_current: bool) -> dict:
    return line("export", node="mirror", code=code, told="", is_current=is_current)


def write_revoke(outstanding: int, names: list[str]) -> dict:
    return line("write_revoke", 60, cap="writer", outstanding=outstanding, names=names)


def write_tree(served: int) -> dict:
    return line("write_tree", id="writer", granted=5, served=served, forfeited=1, outstanding=0)


def versions(*totals: tuple[int, int]) -> dict:
    rows = [{"number": n, "files": files, "bytes": size} for n, (files, size) in enumerate(totals)]
    return line("write_versions", versions=rows)


SOUND = [
    line("write_issue", cap="writer", path="round/job", writes=5),
    *put(0, write_judge.KILLED, take=0),
    *put(2, 0),
    sight(2, {}),
    sight(4, {}, is_current=False),
    sight(4, {FRAME: TAKES[1]}),
    *put(6, 5, take=2),
    sight(8, {FRAME: TAKES[2]}),
    line("ask_to_revoke_writes", 59, cap="writer"),
    write_revoke(1, [FRAME]),
    write_leak(1),
    export(6, is_current=False),
    line("newest_after_receipt", 60, cap="writer", path="round/job", number=2),
    line("deliveries", rows=[{"capability": "writer", "path": "round/job", "number": 2}]),
    line("write_issue", cap="undone", path="other/job", writes=1),
    line("send", cap="undone", files=UNCOMMITTED),
    write_revoke(0, []) | {"cap": "undone"},
    *put(61, 4),
    *put(15 * SECOND, 6),
    line("full_disk", 70 * SECOND),
    *put(70 * SECOND, 6, told="disk is full"),
    write_tree(4),
    versions((1, 1021), (1, 0), (2, 2042)),
    line("waited", node="mirror", lacks=[]),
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
    line("no_majority", 20, peers=range(judge.PEERS)) | {"end": 40},
    *served(64, 30),
    line("merger_fault"),
    line("merged", batches=1),
    read(),
    read("Revoked", start=50),
    issue("spared"),
    mirror_fault(),
    *at_mirror(5),
    *at_mirror(5, fetched=True),
    read("NotHere", start=5, cap="spared", peer=CACHE),
    wrong_bytes(),
    read("Corrupt", start=5, cap="spared", peer=CACHE),
    *[line("wrong_reply", 5, lie=lie, to=to) for lie, to in mirror_judge.WRONG_REPLIES],
    *fetches(1, 50),
    dismiss(),
    *fetches(64),
    *fetches(36, cap="other"),
    *at_mirror(70, times=64),
    line("appoint", 80, node="cache", share="reel"),
    *fetches(1, 85),
    issue("mover"),
    *served(100, 0, "mover"),
    line("moved", cap="mover"),
    line("listing", names=["plate"]),
    line("last_copy", command="unshare", published="bytes", read="bytes"),
    line("healed", 90),
    line("kill", 10 * SECOND, node="grantor-1"),
    line("no_majority", 10 * SECOND, peers=range(judge.PEERS)) | {"end": 20 * SECOND},
    line("healed", 20 * SECOND),
    late(11, "Overloaded"),
    late(15, "NoMajority"),
    line("pause", 30 * SECOND, node="peer-1"),
    line("healed", 40 * SECOND),
    late(35, "WindowHeld"),
    late(35, "NoPeer"),
    tree(id="mover", served=100, returned=0),
    late(50, "Exhausted", cap="mover"),
    line("topped_up", 60 * SECOND, cap="mover", reads=1),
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
    (judge.versions_were_named, [issue("second", share="show"), opened("old", 4)]),
    (judge.versions_were_named, [issue("second", share="show"), probe("late")]),
    (judge.versions_were_named, [issue("second", share="show"), read(cap="follower", root="late")]),
    (
        judge.versions_were_named,
        [
            issue("second", share="show"),
            line("publish", 6 * SECOND, root="later"),
            opened("later", 7 * SECOND),
        ],
    ),
    (judge.versions_were_named, [tree(id="follower", version="late")]),
    (judge.versions_never_go_back, [opened("first", 9)]),
    (judge.versions_never_go_back, [opened("first", 30)]),
    (
        judge.versions_never_go_back,
        [line("ask_to_revoke", 25, cap="follower"), opened("late", 30), opened("last", 40)],
    ),
    (
        judge.versions_never_go_back,
        [opened("late", 30), read(cap="follower", root="late"), opened("last", 40)],
    ),
    (refusals_are_true, [read("Replaced")]),
    (refusals_are_true, [read("Replaced", start=7, root="last")]),
    (refusals_are_true, [read("Revoked")]),
    (refusals_are_true, [read("NoSuchPath")]),
    (refusals_are_true, [read("Exhausted", start=-5, cap="mover")]),
    (refusals_are_true, [late(61, "Exhausted", cap="mover")]),
    (refusals_are_true, [tree(id="mover", served=99, outstanding=1, returned=0)]),
    (refusals_are_true, [late(15, "Overloaded")]),
    (refusals_are_true, [late(15, "WindowHeld")]),
    (refusals_are_true, [late(35, "NoMajority")]),
    (refusals_are_true, [late(35, "Corrupt")]),
    (refusals_are_true, [late(50, "NoPeer")]),
    (refusals_are_true, [late(50, "NotHere")]),
    (judge.nothing_crashes, [line("crash", node="grantor", code=101)]),
    (judge.checks_were_answered, [line("checked", checks=0)]),
    (judge.batches_were_merged, [line("merger_fault")]),
    (judge.batches_were_merged, [line("merger_fault"), line("merged", batches=0)]),
    (judge.mergers_lied, [lying(), *LIES]),
    (judge.mergers_lied, [lying(), *LIES[1:], APPOINTED]),
    (judge.mergers_lied, [lying(batches=0), *LIES, APPOINTED]),
    (judge.lies_cost_only_time, [lying(), read("NoMajority", cap="follower")]),
    (judge.lies_cost_only_time, [lying("a"), tree(served=65)]),
    (judge.lies_cost_only_time, [lying("a"), tree(forfeited=1)]),
    (judge.lies_cost_only_time, [lying("a"), tree(outstanding=1)]),
    (judge.lies_cost_only_time, [lying(), read("NotHere", cap="follower", peer=0)]),
    (judge.lies_cost_only_time, [lying("spared")]),
    (
        judge.lies_cost_only_time,
        [lying(), read("NotHere", cap="follower", peer=CACHE) | {"end": 2 * SECOND}],
    ),
    (judge.leaks_are_bounded, [line("reply", 50, peer=CACHE, outcome="Served", fetched=True)]),
    (judge.versions_never_go_back, [issue("second", share="show"), opened("first", 9, "second")]),
    (judge.resting_units_are_not_lost, [line("moved")]),
    (judge.resting_units_are_not_lost, [read("Unavailable", cap="mover")]),
    (judge.excluded_names_stay_out, [line("listing", names=["plate", "secret"])]),
    (judge.last_copies_stay, [line("last_copy", command="prune", published="bytes", read=None)]),
    (mirror_judge.removed_mirrors_are_bounded, fetches(1, cap="other")),
    (mirror_judge.removed_mirrors_are_bounded, [dismiss(200, start=90), *fetches(65, 95)]),
    (mirror_judge.removed_mirrors_are_bounded, [dismiss(64 * judge.PEERS)]),
    (mirror_judge.removed_mirrors_are_bounded, at_mirror(70)),
    (mirror_judge.removed_mirrors_keep_nothing, [dismiss(bytes_left=1)]),
    (mirror_judge.honest_mirrors_send_no_bad_bytes, [read("Corrupt", start=20, peer=CACHE)]),
    (mirror_judge.honest_mirrors_send_no_bad_bytes, [read("Corrupt", start=5, peer=CACHE + 1)]),
    (mirror_judge.mirrors_cost_only_time, [read("NoPeer", start=5, cap="spared")]),
    (mirror_judge.mirrors_cost_only_time, [read("Corrupt", start=5, cap="spared")]),
    (mirror_judge.mirrors_were_at_work, [mirror_fault(start=65)]),
    (mirror_judge.mirrors_were_at_work, [wrong_bytes(20)]),
    (mirror_judge.mirrors_were_at_work, [dismiss(start=82)]),
    (write_judge.confirmed_files_stay, [sight(4, {})]),
    (write_judge.confirmed_files_stay, [sight(99, {}, path="")]),
    (write_judge.confirmed_files_stay, [sight(4, {}, path="round/job")]),
    (write_judge.confirmed_files_stay, [sight(4, {FRAME: TAKES[0]})]),
    (write_judge.only_whole_files_show, [sight(7, {FRAME: "1048576:3"}, is_current=False)]),
    (write_judge.only_whole_files_show, [sight(1, {f"{FRAME}.part": TAKES[0]})]),
    (write_judge.versions_add_up, [versions((2, 1021), (1, 1021))]),
    (write_judge.versions_add_up, [versions((1, 1021), (2, 1021 + 2**20))]),
    (write_judge.write_counts_hold, [sight(1, {"round/job": "folder"}), write_tree(5)]),
    (write_judge.write_counts_hold, [write_tree(3)]),
    (write_judge.write_leaks_are_bounded, [write_leak(2)]),
    (write_judge.write_leaks_are_bounded, [write_revoke(65, [FRAME])]),
    (write_judge.nothing_is_committed_after_a_receipt, [write_revoke(1, [])]),
    (
        write_judge.nothing_is_committed_after_a_receipt,
        [line("deliveries", rows=[{"capability": "a leaf", "path": "round/job", "number": 3}])],
    ),
    (
        write_judge.nothing_is_committed_after_a_receipt,
        [sight(59, UNCOMMITTED, path="other") | {"place": RECEIVERS_FOLDER}],
    ),
    (write_judge.nothing_is_committed_after_a_receipt, [line("put", files=UNCOMMITTED, code=0)]),
    (
        write_judge.deliveries_are_whole,
        [
            line("send", 9, files={FRAME: "1021:4", f"{FRAME}2": "0:0"}),
            sight(10, {FRAME: "1021:4"}),
        ],
    ),
    (write_judge.nothing_is_confirmed_without_majority, put(25, 0)),
    (write_judge.mirrors_have_what_was_waited_for, [line("waited", node="mirror", lacks=[FRAME])]),
    (write_judge.exports_work, [export(1, is_current=False)]),
    (write_judge.exports_work, [export(6, is_current=True)]),
    (
        write_judge.nothing_is_committed_after_a_receipt,
        [flood(200) | {"cap": "undone"}, sight(61, {"other/job/a": "folder"}, path="other")],
    ),
    (write_judge.write_refusals_are_true, put(15 * SECOND, 2)),
    (write_judge.write_refusals_are_true, put(50, 4)),
    (write_judge.write_refusals_are_true, [write_tree(3)]),
    (write_judge.write_refusals_are_true, put(50 * SECOND, 6)),
    (write_judge.write_refusals_are_true, put(15 * SECOND, 6, told="disk is full")),
    (write_judge.writers_were_at_work, [flood(1200)]),
    (rolling.upgrades_roll, [line("unexpected", what="a refusal", seen="none")]),
    (rolling.upgrades_roll, [line("must_be_served", caps=["a"]), line("rolled"), read("NoPeer")]),
]


def check_the_judge():
    sound = judge.Record(CONTENTS, [*SOUND, tree(), lying("a"), *LIES, APPOINTED])
    for check in CHECKS:
        assert not any(check(sound)), check.__name__
    for check, lines in SPOILED:
        assert any(check(judge.Record(CONTENTS, SOUND + lines))), (check.__name__, lines[0])
    assert {check for check, _ in SPOILED} == set(CHECKS)
