"""Judges the reason of every refusal: the record must hold a cause for it."""

from collections.abc import Iterator
from functools import cache
from math import inf

from cluster import PEERS
from judge import CACHES, Record

SECOND = 10**9
# After a fault has ended, a device may take this long to dial again, and to hear of it.
RECOVERY = 3 * SECOND
# A peer may take a lost majority for a slow one this long.
DOUBT = 2 * SECOND


class Causes:
    """What had been done to the cluster, and when."""

    def __init__(self, record: Record) -> None:
        self.record, lines = record, record.lines
        stops = lines["kill"] + lines["pause"] + lines["terminate"]
        grantors = {it["ip"] for it in lines["start"] if it["node"].startswith("grantor")}
        among_grantors = [it for it in lines["cut"] if grantors.issuperset(sum(it["links"], []))]
        self.of_group = [it for it in stops if it["node"].startswith("grantor")] + lines["cut"]
        self.of_peers = [it for it in stops if not it["node"].startswith("grantor")]
        self.of_peers += [it for it in lines["cut"] if it not in among_grantors]
        self.of_group, self.of_peers = self.spans(self.of_group), self.spans(self.of_peers)
        self.of_peers += [(it["start"], it["at"] + RECOVERY) for it in lines["wrong_bytes"]]
        self.of_peers += [(it["start"], it["at"] + RECOVERY) for it in lines["lying"]]
        self.views = {view["id"]: view for _, view in record.views()}
        self.drawn_from = cache(self.drawn_from)

    def spans(self, faults: list[dict]) -> list[tuple[int, float]]:
        """Each lasts until the cluster is whole again."""
        healed = [it["at"] for it in self.record.lines["healed"]]
        starts = [it["at"] for it in faults]
        ends = [min((at for at in healed if at > start), default=inf) for start in starts]
        return [(start, end + RECOVERY) for start, end in zip(starts, ends, strict=True)]

    def group_failed(self, read: dict) -> bool:
        return any(start < read["end"] and read["start"] < end for start, end in self.of_group)

    def peers_failed(self, read: dict) -> bool:
        return any(start < read["end"] and read["start"] < end for start, end in self.of_peers)

    def any_failed(self, read: dict) -> bool:
        return self.group_failed(read) or self.peers_failed(read)

    def may_have_majority(self, read: dict, after: int = 0) -> bool:
        """False if the read's peers had none throughout it, nor for `after` before its end."""
        asked = set(range(PEERS) if read["peer"] is None else [read["peer"]])
        woken = self.record.lines["wake"] + self.record.lines["start"]
        for outage in self.record.lines["no_majority"]:
            is_within = outage["start"] < read["start"] and read["end"] < outage["end"]
            if is_within and asked <= set(outage["peers"]):
                since = max(
                    [outage["start"]] + [it["at"] for it in woken if it["at"] < read["end"]]
                )
                if not after or since + after < read["end"]:
                    return False
        return True

    def is_overloaded(self, read: dict) -> bool:
        return self.may_have_majority(read, DOUBT)

    def is_held(self, read: dict) -> bool:
        """A peer that was killed may keep units for as long as the capability lives."""
        life = read | {"start": self.record.issues[self.record.lineage(read["cap"])[-1]]["start"]}
        return self.peers_failed(life) and self.may_have_majority(read)

    def is_used_up(self, read: dict) -> bool:
        return any(self.may_be_used_up(count, read) for count in self.drawn_on(read["cap"]))

    def drawn_on(self, cap: str) -> list[str]:
        issue = self.record.issues[cap]
        return [cap, *(self.drawn_on(issue["parent"]) if issue["pooled"] else [])]

    def drawn_from(self, count: str) -> list[int]:
        """When each served request was sent that took a unit of `count`."""
        return [it["start"] for it in self.record.under[count] if count in self.drawn_on(it["cap"])]

    def may_be_used_up(self, count: str, read: dict) -> bool:
        """By the read's end it had lost at most what it lost in all, less what it served later."""
        if not (view := self.views.get(count)):
            return True
        lines = self.record.lines
        spent = view["served"] + view["forfeited"]
        spent -= sum(start > read["end"] for start in self.drawn_from(count))
        children = (it for it in lines["issue"] if it["parent"] == count and not it["pooled"])
        spent += sum(it["reads"] for it in children if it["start"] < read["end"])
        added = (it for it in lines["topped_up"] if it["cap"] == count and it["at"] < read["start"])
        return spent >= self.record.issues[count]["reads"] + sum(it["reads"] for it in added)

    def is_revoked(self, read: dict) -> bool:
        return self.record.asked_to_revoke(read["cap"]) < read["end"]

    def is_replaced(self, read: dict) -> bool:
        return self.record.overwritten_at(read["root"], "start") <= read["end"]

    def is_damaged(self, read: dict) -> bool:
        """Only a read that insists on a peer may fail of that, as some copy is always good."""
        lines = self.record.lines
        spoiled = [it["at"] for it in lines["rot"]] + [it["start"] for it in lines["wrong_bytes"]]
        return read["peer"] is not None and any(at < read["end"] for at in spoiled)

    def is_elsewhere(self, read: dict) -> bool:
        """A mirror may have yet to copy a version, or to fetch."""
        may_lack = read["peer"] in CACHES or read["root"] is not None
        return may_lack or self.any_failed(read)


# No fault may make a capability look unknown, or its file look missing. So those have no row.
NEEDS = {
    "Revoked": Causes.is_revoked,
    "Exhausted": Causes.is_used_up,
    "Replaced": Causes.is_replaced,
    "NoMajority": Causes.group_failed,
    "Overloaded": Causes.is_overloaded,
    "WindowHeld": Causes.is_held,
    "CountHeld": Causes.is_held,
    "Corrupt": Causes.is_damaged,
    "Unreadable": Causes.is_damaged,
    "NotHere": Causes.is_elsewhere,
    "Fetching": Causes.is_elsewhere,
    "NoPeer": Causes.any_failed,
    "OtherCopiesStopped": Causes.any_failed,
    "Unavailable": Causes.any_failed,
    "Superseded": Causes.peers_failed,
}


def refusals_are_true(record: Record) -> Iterator[str]:
    causes = Causes(record)
    for read in record.lines["read"]:
        outcome = read["outcome"]
        if outcome != "Served" and not (outcome in NEEDS and NEEDS[outcome](causes, read)):
            yield f"{read['cap']} was refused as {outcome} at {read['end']}, with no cause for that"
