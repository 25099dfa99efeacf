"""The checks of on-demand mirrors. Those in `judge.py` cover their replies too, hit or miss."""

from collections import Counter
from collections.abc import Iterator
from itertools import product
from math import inf

from cluster import PEERS
from judge import CACHES, WINDOW, Record

WRONG_REPLIES = {
    *product(["Alter", "Shift", "Cut", "Stale"], ["holder", "mirror"]),
    ("Deny", "mirror"),
}


def hits_and_misses(replies: list[dict]) -> list[int]:
    counts = Counter(it.get("fetched") for it in replies if it["peer"] in CACHES)
    return [counts[False], counts[True]]


def appointments(record: Record, dismissal: dict) -> list[int]:
    """When the mirror was asked to be appointed to the same share."""
    own = (it for it in record.lines["appoint"] if it["node"] == dismissal["node"])
    return [it["at"] for it in own if it["share"] == dismissal["share"]]


def after_dismissal(record: Record, dismissal: dict, replies: list[dict]) -> list[dict]:
    """Those that were asked for after the receipt, and served before the next appointment."""
    start = dismissal["end"]
    end = min((at for at in appointments(record, dismissal) if at > start), default=inf)
    return [
        it
        for it in replies
        if it["outcome"] == "Served" and start < it["start"] and it["end"] < end
        if it.get("node", dismissal["node"]) == dismissal["node"]
    ]


def spared_reads(record: Record) -> list[dict]:
    """Reads that could choose their peer, and that began while only mirrors failed."""
    ends = {cap: line["at"] for line in record.lines["mirror_fault"] for cap in line["caps"]}
    reads = record.lines["read"]
    return [it for it in reads if it["peer"] is None and it["start"] < ends.get(it["cap"], 0)]


def removed_mirrors_are_bounded(record: Record) -> Iterator[str]:
    """A dismissed mirror fetches no more than its receipt says, and gets no more units to serve."""
    for line in record.lines["dismiss"]:
        name, stated = line["node"], line["outstanding"]
        leaks = Counter(it["cap"] for it in after_dismissal(record, line, record.lines["fetch"]))
        if leaks.total() > stated:
            yield f"{name} fetched {leaks.total()} times after a receipt for {stated}"
        if max(leaks.values(), default=0) > WINDOW:
            yield f"{name} fetched {max(leaks.values())} times with one leaf after its dismissal"
        if stated > WINDOW * (PEERS - 1):
            yield f"the receipt of {name} has {stated} units out for {PEERS - 1} sources"
        own = [it for it in record.served if it["peer"] == line["peer"]]
        for cap, reads in Counter(it["cap"] for it in after_dismissal(record, line, own)).items():
            if record.issues[cap]["share"] == line["share"] and reads > WINDOW:
                yield f"{name} served {cap} {reads} times after its dismissal"


def removed_mirrors_keep_nothing(record: Record) -> Iterator[str]:
    for line in record.lines["dismiss"]:
        if line["bytes_left"]:
            yield f"{line['node']} kept {line['bytes_left']} bytes after its dismissal"


def honest_mirrors_send_no_bad_bytes(record: Record) -> Iterator[str]:
    """They pass on neither a source's lie nor their own disk's damage."""
    for read in record.lines["read"]:
        if read["outcome"] == "Corrupt" and read["peer"] in CACHES:
            spans = [it for it in record.lines["wrong_bytes"] if read["peer"] in it["peers"]]
            if not any(it["start"] < read["end"] and read["start"] < it["at"] for it in spans):
                yield f"peer {read['peer']} sent bad bytes to {read['cap']}"


def mirrors_cost_only_time(record: Record) -> Iterator[str]:
    for read in spared_reads(record):
        if read["outcome"] not in ("Served", "Revoked"):
            yield f"{read['cap']} was refused as {read['outcome']}"


def mirrors_were_at_work(record: Record) -> Iterator[str]:
    """Their faults show nothing without hits, misses, every lie, and fetches until dismissal."""
    for line in record.lines["mirror_fault"]:
        replies = [it for cap in line["caps"] for it in record.under[cap]]
        counts = hits_and_misses([it for it in replies if line["start"] < it["end"] < line["at"]])
        if not all(counts):
            yield f"{line['caps']} had these hits and misses: {counts}"
    for line in record.lines["wrong_bytes"]:
        told = [it for it in record.lines["wrong_reply"] if line["start"] < it["at"] < line["at"]]
        if untold := WRONG_REPLIES - {(it["lie"], it["to"]) for it in told}:
            yield f"these lies were never told: {sorted(untold)}"
    for line in record.lines["dismiss"]:
        since = max((at for at in appointments(record, line) if at < line["start"]), default=0)
        fetches = (it for it in record.lines["fetch"] if it["outcome"] == "Served")
        if not any(since < it["start"] < line["start"] for it in fetches):
            yield f"{line['node']} fetched nothing before its dismissal"
