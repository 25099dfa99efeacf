"""Checks a record against the promises. It knows nothing of how the product keeps them.

A reply counts against a moment only if its request was sent after that moment. So a slow machine
can hide a broken promise, but cannot make one up.
"""

import json
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import product
from math import inf
from pathlib import Path

from cluster import COPIES, PEERS

WINDOW = 64
# A follower hears of its revocation this soon, once nothing is wrong.
HEARING_NS = 5 * 10**9
# An on-demand mirror waits at least this long for a fetch.
FETCH_WAIT_NS = 10**9
CACHES = range(COPIES, PEERS)
LIES = set(
    product(["Drop", "Repeat", "Reorder", "Delay", "Alter", "Misroute"], ["leader", "member"])
)


class Record:
    """The lines of a run, by their kind."""

    @classmethod
    def read(cls, folder: Path, pattern: str = "*") -> "Record":
        texts = [path.read_text() for path in sorted(folder.glob(f"{pattern}.jsonl"))]
        lines = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
        contents = {path.name: path.read_bytes() for path in folder.glob("versions/*")}
        return cls(contents | {None: (folder / "reel/plate").read_bytes()}, lines)

    def __init__(self, contents, lines):
        """`contents` has the show's file under each root, and the reel's under `None`."""
        self.contents, self.lines = contents, defaultdict(list)
        for line in lines:
            self.lines[line["kind"]].append(line)
        self.parents = {line["cap"]: line["parent"] for line in self.lines["issue"]}
        self.issues = {line["cap"]: line for line in self.lines["issue"]}
        self.places = {line["root"]: place for place, line in enumerate(self.lines["publish"])}
        self.acknowledged = {}
        for line in sorted(self.lines["revoke"], key=lambda line: line["end"]):
            self.acknowledged.setdefault(line["cap"], line["end"])
        self.asked = {}
        for line in self.lines["ask_to_revoke"]:
            self.asked.setdefault(line["cap"], line["at"])
        self.served = [line for line in self.lines["reply"] if line["outcome"] == "Served"]
        self.under = defaultdict(list)
        for reply in self.served:
            for cap in self.lineage(reply["cap"]):
                self.under[cap].append(reply)

    def lineage(self, cap):
        return [cap, *self.lineage(self.parents[cap])] if cap else []

    def revoked_by(self, cap: str) -> float:
        """When its revocation, or an ancestor's, was first acknowledged."""
        return min(self.acknowledged.get(above, inf) for above in self.lineage(cap))

    def asked_to_revoke(self, cap: str) -> float:
        return min(self.asked.get(above, inf) for above in self.lineage(cap))

    def overwritten_at(self, root: str | None, edge: str) -> float:
        """The `start` or `end` of the publication that followed that of `root`."""
        following = self.lines["publish"][self.places.get(root, len(self.places)) + 1 :]
        return following[0][edge] if following else inf

    def may_name(self, cap: str, root: str | None) -> bool:
        """Whether `root` may have been the newest at some moment while `cap` followed."""
        issue = self.issues[cap]
        frozen = issue["at"] if issue["pinned"] else self.revoked_by(cap)
        return (
            root in self.places
            and self.lines["publish"][self.places[root]]["start"] < frozen
            and self.overwritten_at(root, "end") > issue["start"]
        )

    def lies(self, start: float = 0, end: float = inf) -> Counter:
        return Counter((it["lie"], it["to"]) for it in self.lines["lie"] if start < it["at"] < end)

    def reads_among_lies(self) -> list[dict]:
        """Those of the capabilities that were made for that. Later rounds still ask under them."""
        ends = {cap: line["at"] for line in self.lines["lying"] for cap in line["caps"]}
        return [read for read in self.lines["read"] if read["start"] < ends.get(read["cap"], 0)]

    def served_after(self, revocation):
        """Replies by leaf."""
        replies = self.under[revocation["cap"]]
        return Counter(reply["cap"] for reply in replies if reply["start"] > revocation["end"])

    def served_during(self, outage):
        """Replies by leaf."""
        return Counter(
            reply["cap"]
            for reply in self.served
            if outage["start"] < reply["start"]
            and reply["end"] < outage["end"]
            and reply["peer"] in outage["peers"]
        )

    def count(self, issue, when):
        """A top-up counts from when it was asked for, whatever the answer."""
        top_ups = (line for line in self.lines["top_up"] if line["cap"] == issue["cap"])
        return issue["reads"] + sum(line["reads"] for line in top_ups if line["at"] < when)

    def views(self, kinds=("tree",)):
        """The group's figures: a `tree` is from the end of the run, and a `look` from within it."""
        return [
            (tree, view) for kind in kinds for tree in self.lines[kind] for view in tree["caps"]
        ]


def revocations_stay(record):
    """Promise 1."""

    def was_revoked(cap, when):
        return record.revoked_by(cap) < when

    for line in record.lines["revoke"]:
        if line["receipt"]["revoked"] and was_revoked(line["cap"], line["start"]):
            yield f"{line['cap']} could be revoked a second time"
    for tree, view in record.views(["tree", "look"]):
        if view["state"] != "revoked" and was_revoked(view["id"], tree["start"]):
            yield f"{view['id']} is {view['state']} after its revocation"


def leaks_are_bounded(record):
    """Promise 2, for every receipt, repeats included."""
    for line in record.lines["revoke"]:
        leaks, stated = record.served_after(line), line["receipt"]["outstanding"]
        if leaks.total() > stated:
            yield f"{line['cap']} was served {leaks.total()} times after a receipt for {stated}"
        if max(leaks.values(), default=0) > WINDOW:
            yield f"a leaf of {line['cap']} was served {max(leaks.values())} times after revocation"
        leaves = sum(line["cap"] in record.lineage(cap) for cap in record.parents)
        if stated > WINDOW * leaves:
            yield f"the receipt of {line['cap']} has {stated} units out for {leaves} leaves"


def counts_hold(record):
    """Promise 3, for every subtree and at every moment."""
    for issue in record.lines["issue"]:
        ends = sorted(reply["end"] for reply in record.under[issue["cap"]])
        for number, end in enumerate(ends[issue["reads"] :], issue["reads"] + 1):
            if number > record.count(issue, end):
                yield f"{issue['cap']} was served {number} times, over its count"
                break


def spent_units_are_charged(record):
    """Promise 3 for counts that did not run out: no spent unit went back to be spent again."""
    charged = Counter()
    for _, view in record.views():
        # What a pooled capability draws is also in the figures of the ancestor that it draws on.
        for cap in [view["id"]] if view["pooled"] else record.lineage(view["id"]):
            charged[cap] += view["served"] + view["forfeited"] + view["outstanding"]
        parts = ["free", "delegated", "outstanding", "served", "forfeited", "returned"]
        if view["granted"] != sum(view[part] for part in parts):
            yield f"the units of {view['id']} do not add up"
    for cap, units in charged.items():
        if len(record.under[cap]) > units:
            yield f"{cap} was served {len(record.under[cap])} times, and charged {units}"


def refused_without_majority(record):
    """Promise 4."""
    for outage in record.lines["no_majority"]:
        for cap, reads in record.served_during(outage).items():
            if reads > WINDOW:
                yield f"{cap} was served {reads} times without a majority"
        if len(outage["peers"]) == PEERS:
            for line in record.lines["revoke"]:
                if outage["start"] < line["start"] and line["end"] < outage["end"]:
                    yield f"revoking {line['cap']} was acknowledged without a majority"


def bytes_match(record):
    """Promise 5."""
    for read in record.lines["read"]:
        wanted = record.contents.get(read["root"], b"")[
            read["offset"] : read["offset"] + read["length"]
        ]
        if read["outcome"] == "Served" and read["adler32"] != zlib.adler32(wanted):
            yield f"{read['cap']} got wrong bytes at {read['offset']}"


def versions_were_named(record: Record) -> Iterator[str]:
    """Promise 5 for followers: nothing from before the issue, or after a revocation or a pin.

    A device's followers move together. So one that has yet to hear of its revocation may open a
    root that another has named, but it must get no byte of it.
    """

    def is_siblings(cap: str, root: str) -> bool:
        issue = record.issues[cap]
        if issue["pinned"] or record.overwritten_at(root, "end") <= issue["start"]:
            return False
        healings = (it["at"] for it in record.lines["healed"] if it["at"] > record.revoked_by(cap))
        heard = min(healings, default=inf) + HEARING_NS
        if root in record.places and record.lines["publish"][record.places[root]]["start"] > heard:
            return False
        held = (it for it in record.lines["issue"] if it["holder"] == issue["holder"])
        return any(it["share"] == "show" and record.may_name(it["cap"], root) for it in held)

    by_head = {content[:16].hex(): root for root, content in record.contents.items()}
    opened = {(line["cap"], line["root"]) for line in record.lines["open"]}
    opened = [it for it in opened if not is_siblings(*it)]
    opened += [(it["cap"], it["root"]) for it in record.lines["read"] if it["outcome"] == "Served"]
    probed = [(it["cap"], by_head.get(it["head"])) for it in record.served if "head" in it]
    shown = [(view["id"], view["version"]) for _, view in record.views(["tree", "look"])]
    roots = defaultdict(set)
    for cap, root in opened + probed + shown:
        if record.issues[cap]["share"] == "show":
            roots[cap].add(root)
    for cap, had in roots.items():
        yield from (f"{cap} had the root {root}" for root in had if not record.may_name(cap, root))
        if record.issues[cap]["pinned"] and len(had) > 1:
            yield f"{cap} is pinned, and had {len(had)} roots"


def versions_never_go_back(record: Record) -> Iterator[str]:
    """A file is opened in a version at least as new as any that was opened before.

    That holds for each capability, and across those of one device for as long as they follow.
    """
    edges = [(line[edge], edge, line) for line in record.lines["open"] for edge in ("start", "end")]
    newest = Counter()
    for _, edge, line in sorted(edges, key=lambda it: it[0]):
        cap, place = line["cap"], record.places.get(line["root"], -1)
        issue = record.issues[cap]
        follows = not issue["pinned"] and line["end"] < record.asked_to_revoke(cap)
        for who in [cap] + [issue["holder"]] * follows:
            if edge == "end":
                newest[who] = max(newest[who], place)
            elif place < newest[who]:
                yield f"{who} went back from version {newest[who]} to {place}, under {cap}"


def nothing_crashes(record):
    for line in record.lines["crash"] + record.lines["reader_ended"]:
        if line["code"] != 0:
            yield f"{line['node']} ended with: {line['code']}"


def checks_were_answered(record: Record) -> Iterator[str]:
    """Revocations show nothing of checks unless some were answered after the receipts."""
    if record.lines["checked"] and not any(line["checks"] for line in record.lines["checked"]):
        yield "the grantor that got no entries answered no check"


def batches_were_merged(record: Record) -> Iterator[str]:
    """A fault of mergers shows nothing unless they were at work."""
    busy = sum(line["batches"] > 0 for line in record.lines["merged"])
    if idle := len(record.lines["merger_fault"]) - busy:
        yield f"no batch was merged before {idle} of the faults of mergers"


def mergers_lied(record: Record) -> Iterator[str]:
    """Liars show nothing unless the leader used them, and they told every lie both ways."""
    spans = [it for it in record.lines["lying"] if it["batches"]]
    told = {lie for it in spans for lie in record.lies(it["start"], it["at"])}
    if record.lines["lying"] and not record.lines["appointed"]:
        yield "no liar was appointed"
    if record.lines["lying"] and LIES - told:
        yield f"these lies were never told: {sorted(LIES - told)}"


def is_sent_on(record: Record, read: dict) -> bool:
    """An on-demand mirror said that one fetch took too long, and others among those lies came."""
    if read["peer"] not in CACHES or read["outcome"] not in ("NotHere", "Fetching"):
        return False
    span = next(it for it in record.lines["lying"] if read["cap"] in it["caps"])
    replies = (it for cap in span["caps"] for it in record.under[cap] if it["start"] < span["at"])
    has_fetched = any(it["peer"] == read["peer"] and it.get("fetched") for it in replies)
    return has_fetched and read["end"] - read["start"] >= FETCH_WAIT_NS


def lies_cost_only_time(record: Record) -> Iterator[str]:
    """For capabilities that lived only among lies: no refusal, and no unit lost or stuck."""
    caps = {cap for line in record.lines["lying"] for cap in line["caps"]}
    for read in record.reads_among_lies():
        if read["outcome"] not in ("Served", "Revoked") and not is_sent_on(record, read):
            yield f"{read['cap']} was refused as {read['outcome']}"
    for _, view in record.views():
        units = view["served"], view["forfeited"], view["outstanding"]
        if view["id"] in caps and units != (replies := len(record.under[view["id"]]), 0, 0):
            yield f"{view['id']} had {replies} replies; served, forfeited and outstanding: {units}"


def resting_units_are_not_lost(record: Record) -> Iterator[str]:
    """With no fault, a reader that leaves units at one peer reads its whole count at another."""
    for cap in (line["cap"] for line in record.lines["moved"]):
        if len(record.under[cap]) != record.issues[cap]["reads"]:
            yield f"{cap} was served {len(record.under[cap])} of {record.issues[cap]['reads']}"
        for read in record.lines["read"]:
            is_wrong = read["outcome"] not in ("Served", "Exhausted", "Revoked")
            if read["cap"] == cap and is_wrong and read["end"] < record.asked_to_revoke(cap):
                yield f"{cap} was refused as {read['outcome']}"


def excluded_names_stay_out(record: Record) -> Iterator[str]:
    """Neither a later `--exclude` nor a fault of the group ends an earlier one."""
    for line in record.lines["listing"]:
        if line["names"] != ["plate"]:
            yield f"a follower listed {line['names']}"


def last_copies_stay(record: Record) -> Iterator[str]:
    for line in record.lines["last_copy"]:
        if line["read"] != line["published"]:
            yield f"after `{line['command']}`, the last copy read as {line['read']}"
