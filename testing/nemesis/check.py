"""check.py RUN: judges a record. Prints violations and figures, writes RUN/result.json, and ends with a summary."""

import bisect
import functools
import json
import sys
import zlib
from collections import Counter, defaultdict
from pathlib import Path

from reasons import ReasonChecks
from record import NEVER, REFILL, SETTLE, UNKNOWN, WEATHER, S, Timeline, load
from versions import VersionChecks
from world import AGENTS, CROWD, FOLDERS, LIVING, MIRRORS, RELAYS, SIZES, content, device

WINDOW = 64
CREDIT = 48
RESERVE = 1024
SHRINKS = 5 * S // 2  # A reserve must have followed a falling rate within this time.
ENROLMENT = 2 * S
STALL = 3 * S  # The longest that anything may wait while a majority and every peer are in reach.
PAGE = 2048  # A longer tree is listed in several questions, and may change between them.


class Checker(VersionChecks, ReasonChecks):
    def __init__(self, record):
        self.r, self.caps, self.line, self.when = record, record.caps, Timeline(record), record.when
        self.violations, self.figures, self.notes = defaultdict(list), Counter(), []
        self.final = {v["id"]: v for v in record.labelled("tree", "final")}

    def need(self, holds, check, evidence):
        if not holds:
            self.violations[check].append(evidence() if callable(evidence) else evidence)

    def most(self, figure, value):
        self.figures["max_" + figure] = max(self.figures["max_" + figure], value)

    def run(self):
        for name in [*vars(Checker), *vars(VersionChecks), *vars(ReasonChecks)]:
            if name.startswith("check_"):
                getattr(self, name)()
        return self

    def check_revocation_stays(self):
        for c, view in self.r.views:
            cap = self.caps.get(view["id"])
            if cap and cap.dead < c["sent"]:
                self.figures["views_after_revocation"] += 1
                self.need(
                    view["state"] == "revoked",
                    "revocation_stays",
                    lambda: f"{cap.id} {view['state']} at {self.when(c['sent'])}",
                )
            elif cap and view["state"] == "revoked":
                self.need(
                    cap.doomed() < c["done"], "no_false_refusal", f"{cap.id} shown revoked, unasked"
                )
        for c in self.r.ops("delegate", "top_up", "renew"):
            if self.caps[c["cap"]].dead < c["sent"]:
                self.figures["commands_after_revocation"] += 1
                self.need(
                    c["outcome"] != "ok",
                    "revocation_stays",
                    f"{c['op']} under {c['cap']} at {self.when(c['sent'])}",
                )
        for cap, done in {
            x.cap: x.done for x in reversed(self.r.replies) if x.outcome == "Revoked"
        }.items():
            old = any(cap in e["old"] for e in self.r.of("restored"))
            self.need(
                old or self.caps[cap].doomed() < done,
                "no_false_refusal",
                f"{cap} refused as revoked at {self.when(done)}, unasked",
            )

    @functools.cached_property
    def majority_regained(self):
        return [end for _, end in self.line.spans(w["admin"] == 3 for w in self.line.weather)]

    def credit_may_be_orphaned(self, c):
        """Whether there was an election, and no calm spell between it and this call. A term is seen up to a second late."""
        # Nobody watches the terms during the restore, which stops a grantor to copy it.
        unwatched = [
            f["times"][0]
            for f in self.r.faults
            if f["kind"] == "term"
            and self.r.phase.get("restore", NEVER) < f["times"][0] < c["done"]
        ]
        # A leader that has lost its majority for a while may begin a new epoch in the same term.
        regained = [end for end in self.majority_regained if end < c["done"] + S]
        last = max(
            [t for t in self.r.elections if t < c["done"] + S] + unwatched + regained, default=None
        )
        calms = self.line.spans(w["admin"] == 0 for w in self.line.weather)
        return last is not None and not any(
            min(end, c["sent"]) - max(start, last) > SETTLE for start, end in calms
        )

    def check_removal_ends_access(self):
        for removal in self.r.ops("remove", outcomes={"ok"}):
            for c in self.r.calls:
                if c["by"] == removal["name"] and c["op"] != "read" and c["sent"] > removal["done"]:
                    self.figures["calls_after_removal"] += 1
                    self.need(
                        c["outcome"] != "ok",
                        "removal_ends_access",
                        f"{c['op']} by {c['by']} at {self.when(c['sent'])}",
                    )

    def last_named(self, c):
        """The last capability that a revocation or a renewal ends."""
        return self.caps[c["cap"]] if c["op"] == "renew" else self.caps[c["cap"]].onward()[-1]

    def replaced_by(self, c):
        """The earlier ids of the capability that a revocation names."""
        return self.caps[c["cap"]].earlier() if c["op"] == "revoke" else []

    def may_be_renewed(self, cap, c):
        """Whether a renewal that got no answer may have left this call one more to revoke, which nobody has used."""
        return c["op"] == "revoke" and any(
            it["op"] == "renew" and it["outcome"] != "ok" and it["sent"] < c["done"]
            for it in cap.aimed
        )

    def check_leaks(self):
        for cap in self.caps.values():
            if cap.dead < self.r.phase["stop"] and cap.served:
                late = cap.after(cap.dead)
                self.figures.update(revoked_leaves=1, leaking_leaves=bool(late), leaked=len(late))
                self.most("leak_ended_after_ack", sum(x.done > cap.dead for x in cap.served))
            late = cap.after(cap.dead)
            self.most("leak", len(late))
            self.most("last_leak_ms", (late[-1].done - cap.dead) // 1000 if late else 0)
            self.need(
                len(late) <= WINDOW,
                "leak_64",
                lambda: (
                    f"{cap.id}: {len(late)} after {self.when(cap.dead)}: {Counter(x.peer for x in late)}"
                ),
            )
        for c, covered, receipt in self.r.receipts:
            # A revocation's receipt also answers for what renewals left at peers under the earlier ids.
            olds = self.replaced_by(c)
            kept = sum(old.renewal.made["value"][1]["outstanding"] for old in olds)
            former = [cap for old in olds for cap in old.subtree()]
            late = Counter(
                device(x.peer) for cap in [*covered, *former] for x in cap.after(c["done"])
            )
            what = f"{c['op']} {c.get('cap') or c['name']} at {self.when(c['done'])}"
            named = Counter({h["peer"]: h["units"] for h in receipt["held_by"]})
            excess = named.total() - receipt["outstanding"]
            self.figures.update(
                receipts=1,
                receipts_met_exactly=0 < late.total() == receipt["outstanding"],
                receipts_with_shared_credit=excess > 0,
            )
            self.need(
                not late - named,
                "receipt_names_peers",
                f"{what}: {dict(late)} served, receipt {receipt}",
            )
            self.figures[f"acked_{c['op']}"] += 1
            limit = self.caps[c["cap"]].made.get("leaves") if "cap" in c else None
            self.need(
                max(late.total(), receipt["outstanding"]) <= WINDOW * (limit or NEVER),
                "leak_by_leaves",
                f"{what}: {dict(late)} served, receipt {receipt}",
            )
            self.need(
                late.total() <= receipt["outstanding"],
                "receipt_bound",
                f"{what}: {dict(late)} served, receipt {receipt}",
            )
            # The peers' figures add up, except that a fallen leader's credit is listed under each peer that may have it.
            shared = (
                (CREDIT * len(covered) + min(kept, CREDIT * len(former))) * (len(named) - 1)
                if excess > 0 and self.credit_may_be_orphaned(c)
                else 0
            )
            self.need(
                0 <= excess <= shared and max(named.values(), default=0) <= receipt["outstanding"],
                "receipt_figures",
                f"{what}: {receipt}",
            )
            least = sum(cap.copies for cap in covered if cap.doomed(but=c) > c["done"])
            self.need(
                receipt["revoked"] >= least,
                "receipt_figures",
                f"{what}: revoked {receipt['revoked']}, of {least} live",
            )
            if "cap" in c:
                self.need(
                    receipt["outstanding"] <= WINDOW * len(covered) + kept,
                    "receipt_figures",
                    f"{what}: {receipt}",
                )
                last = self.last_named(c)
                self.figures["revoked_by_an_old_id"] += last.id != c["cap"]
                self.need(
                    last.dead >= c["sent"] or receipt["revoked"] <= self.may_be_renewed(last, c),
                    "revocation_stays",
                    f"{what}: revoked twice",
                )
        for c in self.r.ops("fence", outcomes={"ok"}):
            tops = [
                cap
                for cap in self.caps[c["cap"]].onward()
                if cap.id == c["cap"] or cap.dead < c["sent"]
            ] + self.caps[c["cap"]].earlier()
            late = Counter(
                device(x.peer)
                for top in tops
                for cap in top.subtree()
                for x in cap.after(c["done"])
            )
            unnamed = late - Counter({h["peer"]: h["units"] for h in c["value"].get("held_by", [])})
            self.figures.update(fences=1, fences_timed_out=c["value"]["outstanding"] > 0)
            self.need(
                late.total() <= c["value"]["outstanding"] and not unnamed,
                "fence_bound",
                f"{c['cap']}: {dict(late)} served after {c['value']} at {self.when(c['done'])}",
            )

    def check_windows(self):
        """A job has no more windows than its issuer allowed, and leaks at most 64 for each."""
        added = Counter()
        for e in self.r.of("cli"):
            if "--windows" in e["args"]:
                added[e["args"][1]] += int(e["args"][3])
        for cap in self.caps.values():
            windows = cap.windows()
            if len(windows) > 1:
                allowed = 1 + sum(added[it.id] for it in [cap, *cap.earlier()])
                leak = sum(len(it.after(cap.dead)) for it in windows)
                self.figures.update(
                    jobs_with_windows=1,
                    further_windows=len(windows) - 1,
                    served_by_further_windows=sum(len(it.served) for it in windows[1:]),
                )
                self.most("leak_of_a_job_with_windows", leak)
                self.need(
                    len(windows) <= allowed and leak <= WINDOW * allowed,
                    "windows_allowed",
                    f"{cap.id} may have {allowed}, has {len(windows)}, and leaked {leak}",
                )
        self.need(
            "windows" not in self.r.features or self.figures["served_by_further_windows"],
            "run_is_whole",
            "no further window served",
        )

    def check_sweeps(self):
        """A large revocation counts what it revokes, outlives its leader, and in the end frees every unit."""
        for c, covered, receipt in self.r.receipts:
            if c.get("large"):
                self.figures.update({f"large_{c['op']}": 1, "large_records": receipt["revoked"]})
                unsure = sum(
                    len(d["to"]) + d.get("copies", 0)
                    for d in self.r.ops("delegate", outcomes=UNKNOWN)
                    if d["sent"] < c["done"]
                )
                racing = sum(
                    cap.copies
                    for cap in self.caps.values()
                    if c in cap.aimed and cap not in covered
                )
                most = sum(cap.copies for cap in covered if cap.dead >= c["sent"]) + unsure + racing
                self.need(
                    receipt["revoked"] <= most,
                    "receipt_figures",
                    f"{c['op']} at {self.when(c['done'])}: revoked {receipt['revoked']}, of {most}",
                )
                # A top is marked last. If it still has units after its leader was struck, the sweep had to go on under another.
                struck = [
                    f["times"][1]
                    for f in self.r.faults
                    if f.get("cause") == "sweep"
                    and c["sent"] < f["times"][0] < c["done"] + S // 10
                    and (f.get("nodes") or f["pairs"][0][0][0] == "g" == f["pairs"][0][1][0])
                ]
                unswept = [
                    v["done"]
                    for v, view in self.r.views
                    if view["id"] == c.get("cap")
                    and view["state"] == "revoked"
                    and view["units"]["free"]
                ]
                self.figures["sweeps_seen_unfinished"] += bool(unswept)
                self.figures["sweeps_that_outlived_a_leader"] += bool(
                    struck and unswept and max(unswept) > min(struck) + 5000
                )
                self.figures["sweeps_struck_before_the_answer"] += bool(
                    struck and min(struck) < c["done"]
                )
        for c in self.r.ops("delegate"):
            if "freed_by" in c:
                check = "sweep_frees" if c["freed_by"] == c["by"] else "sweep_frees_for_others"
                self.figures[f"{check}_asked"] += 1
                self.need(
                    c["outcome"] in UNKNOWN | {"ok"},
                    check,
                    f"{c['cap']} at {self.when(c['sent'])}: {c['value']}",
                )
        copies = Counter()
        for view in self.r.labelled("tree", "drained"):
            copies[view["id"]] += view.get("copies", 1)
            self.need(
                view["state"] != "revoked" or not view["units"]["free"],
                "sweep_frees",
                lambda: f"{view['id']} is revoked, and keeps {view['units']}",
            )
        for cap in self.caps.values():
            self.need(
                cap.copies in (1, copies[cap.id]),
                "once_only",
                f"{cap.id}: a crowd of {cap.copies} was issued, and {copies[cap.id]} are listed",
            )

    def check_counts(self):
        """At every moment, a subtree has been served no more than was granted to it by then."""
        top_ups, families = defaultdict(list), defaultdict(list)
        for c in self.r.ops("top_up", outcomes=UNKNOWN | {"ok"}):
            top_ups[c["cap"]].append((c["sent"], c["reads"]))
        for cap in self.caps.values():
            first = cap
            while first.renews:
                first = first.renews
            families[first].append(cap)
            self.most("depth", len(cap.lineage()) - 1)
        for family in [[cap] for cap in self.caps.values()] + [
            f for f in families.values() if len(f) > 1
        ]:
            times = sorted(
                x.done for member in family for cap in member.subtree() for x in cap.served
            )
            allowed = family[0].count
            for time, more in sorted(t for cap in family for t in top_ups[cap.id]) + [(NEVER, 0)]:
                served = bisect.bisect_left(times, time)
                self.need(
                    served <= allowed,
                    "count_bound",
                    lambda: f"{[c.id for c in family]}: {served} served of {allowed}",
                )
                allowed += more
            kind = (
                "renewed"
                if len(family) > 1
                else "pooled"
                if self.final.get(family[0].id, {}).get("pooled")
                else "reserved"
            )
            self.figures.update(
                {f"counts_{kind}": 1, f"counts_{kind}_met_exactly": 0 < len(times) == allowed}
            )

    def check_no_reuse(self):
        restarts = [
            (n, *f["times"][1:3])
            for f in self.r.faults
            if f["kind"] in ("kill", "term")
            for n in f["nodes"]
            if n in MIRRORS
        ]
        for peer, died, back in restarts:
            self.figures["peer_restarts"] += 1
            for cap in self.caps.values():
                if cap.dead < back:
                    again = [x for x in cap.after(max(died, cap.dead)) if x.peer == peer]
                    self.need(
                        not again,
                        "no_reuse",
                        lambda: (
                            f"{peer}, back at {self.when(back)}, served {len(again)} under revoked {cap.id}"
                        ),
                    )
            for start, end in self.line.spans(peer in s for s in self.line.starved_at_start):
                if start <= back < end:
                    self.figures["peer_restarts_without_majority"] += 1
                    again = [x for x in self.served_within(died, end) if x.peer == peer]
                    self.need(
                        not again,
                        "no_reuse",
                        f"{peer}, back at {self.when(back)} with no majority, served {len(again)}",
                    )

    def served_within(self, start, end):
        served = self.r.served
        return [
            x
            for x in served[
                bisect.bisect_left(served, (start,)) : bisect.bisect_left(served, (end,))
            ]
            if x.done < end
        ]

    def check_refuse_without_majority(self):
        for peers in {s for s in self.line.starved if s} | {frozenset([p]) for p in MIRRORS}:
            for start, end in self.line.spans(peers <= s for s in self.line.starved):
                for cap, n in Counter(
                    x.cap for x in self.served_within(start, end) if x.peer in peers
                ).items():
                    self.most("served_without_majority", n)
                    self.need(
                        n <= WINDOW,
                        "refuse_without_majority",
                        f"{cap}: {n} by {sorted(peers)} in {self.when(start)}..{self.when(end)}",
                    )
        commands = self.r.ops(
            "grant", "delegate", "top_up", "renew", "revoke", "revoke_holder", "remove"
        )
        for start, end in self.line.spans("admin" in s for s in self.line.starved):
            self.figures.update(spans_without_majority=1, ms_without_majority=(end - start) // 1000)
            for c in commands:
                self.need(
                    not (c["outcome"] == "ok" and start < c["sent"] and c["done"] < end),
                    "ack_needs_majority",
                    lambda: f"{c['op']} acknowledged at {self.when(c['done'])}",
                )
        progress = {
            cap.id: sorted(x.done for it in cap.windows() for x in it.served)
            for cap in self.caps.values()
        }
        for read in self.r.reads:
            if read.end - read.start > 5 * S:
                self.most("read_ms", (read.end - read.start) // 1000)
                times = progress[read.cap]
                last = max([read.start] + times[: bisect.bisect_right(times, read.end)][-1:])
                self.need(
                    read.end - last <= 10 * S,
                    "calls_end",
                    f"read under {read.cap} at {self.when(read.start)}: {read.outcome} after {read.end - last} us",
                )
        for c in commands:
            self.need(
                c["done"] - c["sent"] <= 10 * S,
                "calls_end",
                f"{c['op']} at {self.when(c['sent'])} took {c['done'] - c['sent']} us",
            )

    def check_acks_wait_for_disks(self):
        for c in (
            self.r.ops("grant", "delegate", "top_up", "renew", "revoke", outcomes={"ok"})
            if self.r.setup.get("sync_ms")
            else []
        ):
            self.figures["acks_on_slow_disks"] += 1
            is_repeat = c["op"] == "revoke" and not c["value"]["revoked"]
            self.need(
                is_repeat or c["done"] - c["sent"] >= 1000 * self.r.setup["sync_ms"],
                "ack_needs_sync",
                f"{c['op']} at {self.when(c['sent'])} took {c['done'] - c['sent']} us",
            )

    def check_bytes(self):
        files = {
            (d, f): memoryview(content(self.r.setup["seed"], d, f))
            for d in FOLDERS
            for f in range(len(SIZES))
        }
        outcomes = Counter(read.outcome for read in self.r.reads)
        for read in [read for read in self.r.reads if not self.caps[read.cap].living]:
            inside = read.folder in self.caps[read.cap].folders
            self.figures["reads_out_of_scope"] += not inside
            if read.outcome == "ok":
                right = files[read.folder, read.file][read.offset : read.offset + read.length]
                if (read.got, read.crc) != (len(right), zlib.crc32(right)):
                    self.need(False, "bytes_match", str(read))
                if not inside:
                    self.need(False, "scope_holds", str(read))
            elif (
                inside
                and read.outcome in ("Corrupt", "NoSuchPath")
                and self.r.readers[read.reader]["mode"] != "direct"
            ):
                self.need(False, "good_copy_used", f"{self.when(read.start)}: {read}")
        self.figures.update(
            {f"reads_{k}": n for k, n in outcomes.items()},
            served=len(self.r.served),
            files_rotted=len(self.line.rot),
            rot_met=sum(x.outcome == "Corrupt" for x in self.r.replies),
            served_by_liar=sum(x.outcome == "ok" for x in self.r.lies),
        )

    def check_ledger(self):
        for c, view in self.r.views:
            u = view["units"]
            self.figures.update(
                views=1,
                views_with_reserves=u["outstanding"] > max(WINDOW, view["subtree_outstanding"]),
            )
            self.need(
                2 * u["granted"] == sum(u.values()),
                "ledger_equation",
                lambda: f"{view['id']} at {self.when(c['done'])}: {u}",
            )
            self.need(
                view["subtree_outstanding"] <= view["worst_leak"] <= WINDOW * view["leaves"],
                "ledger_equation",
                lambda: f"{view}",
            )
        for c in self.r.ops("tree", outcomes={"ok"}):
            if (
                sum(view.get("copies", 1) for view in c["value"]) > PAGE
                and c.get("label") != "drained"
            ):
                continue
            lent = Counter()
            for view in c["value"]:
                lent[view["parent"]] += (
                    0
                    if view["pooled"]
                    else view.get("copies", 1)
                    * (view["units"]["granted"] - view["units"]["returned"])
                )
            for view in c["value"]:
                self.need(
                    view["units"]["delegated"] == lent[view["id"]],
                    "ledger_equation",
                    lambda: f"{view['id']}: children have {lent[view['id']]}: {view['units']}",
                )

    def check_once_only(self):
        """The audit trail holds each acknowledged command once, unanswered ones at most once, and nothing else."""
        before = lambda calls: [c for c in calls if c["sent"] < self.r.phase.get("restore", NEVER)]
        ours = [
            row
            for row in self.r.audit
            if row["cap"] and not self.final.get(row["cap"], {}).get("terms", {}).get("for_mirror")
        ]
        keys = {
            "granted": lambda r: (None, r["device"], r["units"]),
            "delegated": lambda r: (r["parent"], r["device"], r["units"]),
            "topped_up": lambda r: (r["cap"], r["units"]),
            "renewed": lambda r: (r["parent"], r["device"]),
        }
        rows = Counter(
            (row["action"], *keys[row["action"]](row))
            for row in ours
            if row["action"] in keys
            for _ in range(row.get("copies", 1))
        )

        def effects(outcomes):
            for c in before(self.r.ops("grant", "delegate", "top_up", "renew", outcomes=outcomes)):
                cap = self.caps.get(c.get("cap"))
                if c["op"] == "top_up":
                    yield "topped_up", cap.id, c["reads"]
                elif c["op"] == "renew":
                    yield "renewed", cap.parent and cap.parent.id, cap.holder
                else:
                    yield from (
                        ("delegated" if cap else "granted", cap and cap.id, to, c["reads"])
                        for to in c["to"] + [CROWD] * c.get("copies", 0)
                    )

        acked, maybe = Counter(effects({"ok"})), Counter(effects(UNKNOWN))
        self.figures.update(
            effects_acked=acked.total(),
            effects_unanswered=maybe.total(),
            effects_unanswered_applied=(rows - acked).total(),
            commands_over_200ms=sum(
                c["done"] - c["sent"] > REFILL
                for c in self.r.ops("grant", "delegate", "top_up", "renew", outcomes={"ok"})
            ),
        )
        self.need(
            not acked - rows, "once_only", lambda: f"acknowledged but lost: {dict(acked - rows)}"
        )
        self.need(
            not rows - acked - maybe,
            "once_only",
            lambda: f"applied twice or though refused: {dict(rows - acked - maybe)}",
        )
        granted, revoked = Counter(), defaultdict(list)
        for row in ours:
            granted[row["cap"]] += row["units"] if row["action"] in [*keys, "window_opened"] else 0
            row["action"] == "revoked" and revoked[row["cap"]].append(row["units"])
        for id, view in self.final.items():
            self.need(
                view["terms"]["for_mirror"] or view["units"]["granted"] == granted[id],
                "once_only",
                f"{id}: {view['units']}, audit {granted[id]}",
            )
        for c, _, receipt in self.r.receipts:
            if "cap" in c and receipt["revoked"] and before([c]):
                # The receipt also has what is still out under the earlier ids, of what their renewals found.
                last = self.last_named(c)
                chain = self.replaced_by(c) + self.caps[c["cap"]].onward()
                rows, earlier = (
                    revoked[last.id],
                    sum(
                        sum(revoked[cap.id])
                        for cap in chain
                        if cap.made["done"] < last.made["done"]
                    ),
                )
                least = 0 if self.may_be_renewed(last, c) else sum(rows)
                self.need(
                    len(rows) == 1 and least <= receipt["outstanding"] <= rows[0] + earlier,
                    "audit_figures",
                    f"{c['cap']}: audit {rows} and {earlier}, receipt {receipt}",
                )

    def unknown_reads(self):
        """For each leaf, the most reads that may have been served without our seeing the reply."""
        carriers = {*MIRRORS, *RELAYS}
        ends = sorted(
            t
            for f in self.r.faults
            if f["kind"] in ("kill", "term") and carriers & {*f["nodes"]}
            for t in [f["times"][:2]]
        )
        on_path = [
            f["times"]
            for f in self.r.faults
            if carriers & {*f.get("nodes", [])}
            or any(
                a in MIRRORS
                and b[0] in "av"
                or b in MIRRORS
                and a[0] in "av"
                or a in RELAYS
                or b in RELAYS
                for a, b in f.get("pairs", [])
            )
        ]
        unknown = Counter(x.cap for x in self.r.replies if x.outcome == "Unknown")
        starts = [t[0] for t in ends]
        resets = [
            f["times"] for f in self.r.faults if f["kind"] == "resets" and f["times"] in on_path
        ]
        for read in self.r.reads:
            at = bisect.bisect_right(starts, read.end)
            # A reply can be lost only with its connection: the peer ended, or was out of reach long enough to be left.
            if (
                at
                and read.start <= ends[at - 1][1]
                or read.end - read.start > 40_000
                and any(t[0] < read.end and read.start < t[3] for t in on_path)
            ):
                unknown[read.cap] += -(-read.length >> 20) if read.way == "whole" else 1
            # After a reset it is asked for again at once, and may be lost again.
            if any(t[0] < read.end and read.start < t[3] for t in resets):
                unknown[read.cap] = NEVER
        # A read does not say which window paid for it.
        for cap in self.caps.values():
            unknown[cap.id] += unknown[cap.parent.id] if cap.is_window else 0
        # In no case can more be charged than the requests that left and got no reply.
        unanswered = Counter()
        for e in self.r.of("requests"):
            unanswered[e["cap"]] += e["count"]
        unanswered.subtract(x.cap for x in self.r.replies + self.r.lies if x.outcome != "Unknown")
        self.need(
            min(unanswered.values(), default=0) >= 0, "run_is_whole", "more replies than requests"
        )
        self.figures["requests_unanswered"] = unanswered.total()
        return Counter({cap: min(n, unanswered[cap]) for cap, n in unknown.items()})

    @functools.cached_property
    def lines(self):
        """For each leaf and peer: the replies, and how many requests got none."""
        replies, unanswered = defaultdict(list), Counter()
        for x in self.r.replies + self.r.lies:
            x.outcome == "Unknown" or replies[x.cap, x.peer].append(x)
        for e in self.r.of("requests"):
            unanswered[e["cap"], e["peer"]] += e["count"]
        unanswered.subtract({line: len(xs) for line, xs in replies.items()})
        return replies, +unanswered

    def crash_may_cost(self, cap, peer, crash):
        """The window, or a reserve: the leaf's busiest recent second at that peer, up to 1,024 and an eighth of what each count had left."""
        (replies, unanswered), since, end = self.lines, crash["times"][0], crash["times"][1]
        # Under other faults the peer may have been unable to give anything back.
        for f in sorted(self.r.faults, key=lambda f: -f["times"][0]):
            if f["times"][0] < since < f["times"][3] + SETTLE:
                since = f["times"][0]
        recent = [
            x for x in replies.get((cap.id, peer), []) if since - SHRINKS < x.done and x.sent < end
        ]
        sent, done = sorted(x.sent for x in recent), sorted(x.done for x in recent)
        second = (
            max((bisect.bisect_right(sent, t + S) - n for n, t in enumerate(done)), default=0)
            + unanswered[cap.id, peer]
        )
        left = min(
            it.count
            + sum(
                c["reads"]
                for c in self.commands_by_cap[it.id]
                if c["op"] == "top_up" and c["sent"] < end
            )
            - sum(x.done < since - SHRINKS for member in self.drawing_on(it) for x in member.served)
            * (peer != self.r.liar)
            for it in self.drawn_on(cap)
        )
        reserve = min(NEVER if peer == self.r.liar else second, RESERVE, left // 8)
        # The credit of a leader that fell with it is part of the window, but not of the reserve.
        with_leader = any(
            since - ENROLMENT < t < crash["times"][3] + ENROLMENT
            for t in self.r.elections + self.majority_regained
        )
        return max(WINDOW, reserve + CREDIT * with_leader)

    def check_served_figures_and_losses(self):
        served = Counter({id: v["subtree_served"] for id, v in self.final.items()})
        forfeited = Counter({id: v["units"]["forfeited"] for id, v in self.final.items()})
        for view in self.final.values():
            served[view["parent"]] -= view["subtree_served"]
            forfeited[view["parent"]] -= view["units"]["forfeited"] * view["pooled"]
        unknown, by_holder, restore = (
            self.unknown_reads(),
            Counter(),
            self.r.phase.get("restore", NEVER),
        )
        stops = [
            (f, n)
            for f in self.r.faults
            if f["kind"] in ("kill", "term")
            for n in f["nodes"]
            if n in MIRRORS
        ]
        troubled = lambda f: any(
            g is not f and g["times"][0] < f["times"][1] and f["times"][0] < g["times"][3] + SETTLE
            for g in self.r.faults
        )
        crashes = [
            (f, n)
            for f, n in stops
            if (f["kind"] == "kill" or troubled(f)) and f["times"][0] < restore
        ]
        for id, view in self.final.items():
            by_holder[view["holder"]] += served[id]
        for cap in [cap for cap in self.caps.values() if cap.made["sent"] < restore]:
            id, seen = cap.id, len(cap.served)
            self.need(id in self.final, "once_only", f"{id} was issued, but is in no tree")
            out = self.final.get(id, {}).get("subtree_outstanding", 0)
            evidence = f"{id}: record {seen}, unknown {unknown[id]}, ledger served {served[id]}, forfeited {forfeited[id]}"
            # A liar is documented to be able to use up a count without serving.
            self.need(
                seen - forfeited[id] - out
                <= served[id]
                <= (NEVER if self.r.liar else seen + unknown[id]),
                "served_figure",
                evidence,
            )
            mine = [(f, n) for f, n in crashes if f["times"][0] > cap.made["sent"]]
            touched, costs = (
                len(mine),
                [
                    (n, self.crash_may_cost(cap, n, f) if forfeited[id] > WINDOW else WINDOW)
                    for f, n in mine
                ],
            )
            # A peer that was dead at the issue can cost it only the credit of a leader that fell while the dead run was still enrolled.
            enrolled = sum(
                f["kind"] == "kill"
                and f["times"][0] <= cap.made["sent"] < f["times"][3]
                and any(cap.made["sent"] < t < f["times"][1] + ENROLMENT for t in self.r.elections)
                for f, _ in stops
            )
            self.need(
                forfeited[id] <= sum(cost for _, cost in costs) + CREDIT * enrolled,
                "forfeit_bound",
                f"{evidence}, after crashes that may cost {costs}",
            )
            self.figures["leaves_that_forfeited_over_64"] += forfeited[id] > WINDOW
            if any(c["cap"] == id and c["role"] == "bystander" for c in self.r.readers.values()):
                own = sum(
                    self.crash_may_cost(cap, n, f)
                    for f, n in stops
                    if n == "p0" and f["times"][0] < restore
                )
                self.figures["bystander_forfeited"] += forfeited[id]
                self.need(
                    forfeited[id] <= own + CREDIT * min(touched, len(self.r.elections)),
                    "bystander_loss",
                    f"{evidence}, {len(self.r.elections)} elections",
                )
            if any(c["cap"] == id and c["role"] == "steady" for c in self.r.readers.values()):
                self.figures["steady_forfeited"] += forfeited[id]
            self.most("forfeited_per_crash", -(-forfeited[id] // max(1, touched)))
            self.figures.update(
                leaves=bool(seen),
                leaves_figure_exact=0 < seen == served[id],
                forfeited=forfeited[id],
                charged_unseen=max(0, served[id] - seen),
                seen_uncharged=max(0, seen - served[id]),
                units_lost=served[id] + forfeited[id] - seen,
            )
        for row in self.r.audit:
            if row["cap"] in self.final and row["action"] in ("granted", "delegated", "renewed"):
                self.need(
                    row["served"] == served[row["cap"]],
                    "audit_figures",
                    f"{row['cap']}: audit {row['served']}, tree {served[row['cap']]}",
                )
        for row in self.r.labelled("devices", "final"):
            # A mirror's fetches are still being reported while the trees and the devices are listed.
            out = WINDOW * len(MIRRORS) * (row["name"] in MIRRORS)
            self.need(
                0 <= row["reads"] - by_holder[row["name"]] <= out,
                "audit_figures",
                f"{row['name']}: devices {row['reads']}, trees {by_holder[row['name']]}",
            )

    def check_not_stranded(self):
        drained = {v["id"]: v for v in self.r.labelled("tree", "drained")}
        for view in drained.values():
            self.need(
                view["parent"] or view["terms"]["for_mirror"] or not view["subtree_outstanding"],
                "not_stranded",
                f"{view['id']}: {view['subtree_outstanding']} still out when idle",
            )
        for c in self.r.ops("show", outcomes={"ok"}):
            if "away" in c:
                stuck = max(
                    (h["units"] for h in c["value"][0]["held_by"] if h["peer"] in c["away"]),
                    default=0,
                )
                self.figures.update(
                    {f"by_{c['cause']}_stuck": stuck, f"by_{c['cause']}_stuck_samples": 1}
                )
                self.most("stuck_with_one_peer", stuck)
                if any(
                    r["cap"] == c["cap"] and r["role"] == "bystander"
                    for r in self.r.readers.values()
                ):
                    self.most("bystander_stuck", stuck)
                    self.need(
                        stuck <= CREDIT,
                        "bystander_loss",
                        f"{c['cap']} at {self.when(c['done'])}: {c['value'][0]['held_by']}",
                    )
        for c in self.r.readers.values():
            if c["role"] == "drain":
                view = drained.get(c["cap"], {})
                self.figures["drained"] += 1
                # On a busy machine a drain can run out of time while it is still being served.
                is_slow = view.get("state") == "live" and any(
                    x.done > c["done"] - S
                    for it in self.caps[c["cap"]].windows()
                    for x in it.served[-1:]
                )
                self.figures["drains_cut_short"] += is_slow
                self.need(
                    is_slow or c["value"] is True and view.get("state") == "exhausted",
                    "not_stranded",
                    f"{c['cap']} could not be spent: {view.get('units')}",
                )
        for e in self.r.of("cli"):
            if "--wait" in e["args"]:
                self.figures["revoke_waits"] += 1
                self.most("revoke_wait_ms", (e["t"] - e["sent"]) // 1000)
                self.need(
                    e["code"] == 0, "revoke_wait", f"{e['args']}: exit {e['code']}: {e['err']}"
                )

    def check_service(self):
        steady = {id: c for id, c in self.r.readers.items() if c["role"] == "steady"}
        reads, firsts, tally = defaultdict(list), {}, Counter()
        for read in self.r.reads:
            firsts.setdefault(read.cap, read)
            if read.reader in steady and read.start < self.r.phase["stop"]:
                reads[read.reader].append(read)
        for reader, c in steady.items():
            agent = c["by"]
            for read in reads[reader]:
                self.need(
                    read.outcome not in ("Exhausted", "Revoked", "NotYours", "UnknownCapability"),
                    "no_false_refusal",
                    lambda: str(read),
                )
                level = self.line.worst(agent, read.start, read.start + REFILL)
                name = (
                    "calm"
                    if not self.line.worst(agent, read.start - SETTLE, read.start + REFILL)
                    else (WEATHER + ["not_owed"])[level]
                )
                tally[f"steady_{name}"] += 1
                tally[f"steady_{name}_late"] += (
                    read.outcome != "ok" or read.end - read.start > REFILL
                )
                tally[f"steady_{name}_refused"] += read.outcome != "ok"
                if name in WEATHER:
                    cause = self.line.cause(read.start, read.start + REFILL, SETTLE)
                    tally[f"by_{cause}_reads"] += 1
                    tally[f"by_{cause}_late"] += (
                        read.outcome != "ok" or read.end - read.start > REFILL
                    )
                    tally[f"by_{cause}_refused"] += read.outcome != "ok"
                if name != "not_owed" and self.line.worst(agent, read.start, read.end) < 3:
                    self.most(
                        f"wait_{cause if name in WEATHER else name}_ms",
                        (read.end - read.start) // 1000,
                    )
            ends = (
                [self.r.phase["storm"]]
                + sorted(r.end for r in reads[reader] if r.outcome == "ok")
                + [self.r.phase["stop"]]
            )
            self.stalls("leaf_stall", agent, c["cap"], zip(ends, ends[1:]))
            self.stalls("read_wait", agent, c["cap"], ((r.start, r.end) for r in reads[reader]))
        for read in firsts.values():
            c = self.r.readers[read.reader]
            if (
                c["by"] in AGENTS
                and c["role"] == "churn"
                and read.outcome == "ok"
                and not self.line.worst(c["by"], read.start - SETTLE, read.end)
            ):
                tally.update(
                    first_reads_calm=1, first_reads_calm_late=read.end - read.start > REFILL
                )
        self.figures.update(tally)
        self.need(tally["steady_calm"] >= 100, "refill_200ms", "there was no calm spell to judge")
        # A liar is documented to be able to tie up a window. That is reported, not gated.
        for name in ("steady_calm", "first_reads_calm") if not self.r.liar else ():
            self.need(
                100 * tally[name + "_late"] <= tally[name],
                "refill_200ms",
                f"{name}: {tally[name + '_late']} of {tally[name]} late or refused",
            )
        for kind, op in ("commit_stall", "top_up"), ("query_stall", "show"):
            acks = (
                [self.r.phase["storm"]]
                + [c["done"] for c in self.r.ops(op, outcomes={"ok"}) if c.get("canary")]
                + [self.r.phase["stop"]]
            )
            self.stalls(kind, "admin", "the group", zip(acks, acks[1:]))

    def stalls(self, kind, who, what, waits):
        """How much of each wait passed in one stretch in which service was owed."""
        waits, noted = [w for w in waits if w[1] - w[0] > REFILL], set()
        for level, name in enumerate(WEATHER[:2] if who == "admin" else WEATHER):
            for start, end in self.line.spans(w[who] <= level for w in self.line.weather):
                length, a, b = max(
                    ((min(b, end) - max(a, start), a, b) for a, b in waits), default=(0, 0, 0)
                )
                self.most(f"{kind}_{name}_ms", max(0, length) // 1000)
                text = f"{kind} {name} {length // 1000} ms: {who} {what} waited {self.when(a)}..{self.when(b)}, owed {self.when(start)}..{self.when(end)}"
                if length > S and (kind, what, a, length) not in noted:
                    noted.add((kind, what, a, length))
                    self.notes.append(text)
                # Units on a peer that is away are documented to starve a leaf. That is reported, not gated.
                self.need(
                    length <= STALL or name == "a_peer_away" or self.r.liar and who != "admin",
                    "no_stall",
                    text,
                )

    def check_backups(self):
        """A backup that succeeds is whole and has all that was acknowledged before it. One that fails leaves the last alone."""
        backups = [e for e in self.r.of("cli") if e["args"][1:3] == ["grantor", "backup"]]
        good = [e for e in backups if e["code"] == 0]
        self.figures.update(backups=len(good), backups_refused=len(backups) - len(good))
        for e in backups:
            calm = not self.line.worst("admin", e["sent"] - SETTLE, e["t"]) or e[
                "sent"
            ] > self.r.phase.get("restore", NEVER)
            self.need(
                e["code"] in ([0] if calm else [0, 6]),
                "backup",
                f"at {self.when(e['sent'])}: exit {e['code']}: {e['err']}",
            )
        for e in self.r.of("cli"):
            self.need(
                "--dry-run" not in e["args"] or e["code"] == 0,
                "backup",
                f"unusable at {self.when(e['sent'])}: {e['err']}",
            )
        places = [json.loads(e["out"])["position"] for e in good]
        self.need(places == sorted(places), "backup", f"positions go back: {places}")
        for e in self.r.of("restored"):
            self.figures[f"restores_from_{e.get('source')}"] += 1
            if good and e["source"] != "folder":
                rows = {
                    (row["action"], row["cap"] or row["device"])
                    for row in self.r.labelled("audit", "restored")
                }
                removed = {
                    row["name"] for row in self.r.labelled("devices", "restored") if row["removed"]
                }
                acked = {
                    (
                        {"grant": "granted", "delegate": "delegated", "renew": "renewed"}[
                            cap.made["op"]
                        ],
                        cap.id,
                    )
                    for cap in self.caps.values()
                    if cap.made["done"] < good[-1]["sent"] and not cap.is_window
                }
                for c, _, receipt in [
                    it for it in self.r.receipts if it[0]["done"] < good[-1]["sent"]
                ]:
                    acked |= (
                        {("revoked", c["cap"])}
                        if c["op"] == "revoke" and receipt["revoked"]
                        else set()
                    )
                    self.need(
                        c["op"] != "remove" or c["name"] in removed,
                        "backup",
                        f"{c.get('name')} is a member again",
                    )
                self.figures["acked_rows_in_backups"] += len(acked)
                self.need(
                    acked <= rows,
                    "backup",
                    lambda: f"acknowledged before it, but not in it: {sorted(acked - rows)[:9]}",
                )

    def check_operations(self):
        for e in self.r.of("died"):
            self.need(False, "no_process_dies", f"{e['node']} at {self.when(e['t'])}: {e['code']}")
        for e in self.line.changes:
            self.figures[f"grantor_{e['verb']}"] += 1
            self.need(
                e["code"] == 0,
                "members_change",
                f"{e['verb']} {e['node']} from {self.when(e['began'])}: {e['err']}",
            )
        self.figures.update(f"fault_{f['kind']}" for f in self.r.faults)
        self.figures.update(f"disk_{e['state']}" for e in self.r.of("disk"))
        self.figures.update(f"played_{e['name']}" for e in self.r.of("played"))
        self.figures.update(
            free_proofs=len(self.r.of("free_proof")),
            clock_jumps=len(self.r.of("clock")),
            elections=len(self.r.elections),
            removed_grantors_back=len(self.r.of("ghost")),
            hiccups=len(self.r.of("hiccup")),
        )
        self.most(
            "hiccup_ms", max((e["t"] - e["began"] for e in self.r.of("hiccup")), default=0) // 1000
        )
        for e in {e["pid"]: e for e in self.r.of("batches")}.values():
            self.figures.update(batches=e["all"], batches_merged=e["merged"])
        for e in self.r.of("standing_by"):
            self.most("standing_by_again_ms", (e["t"] - e["began"]) // 1000)
        self.figures["mergers_struck"] += sum(len(e["struck"]) for e in self.r.of("mergers"))
        self.need(
            "mergers" not in self.r.features or self.figures["batches_merged"],
            "run_is_whole",
            "no batch was merged",
        )
        leaders = {}
        for e in self.line.roles:
            self.need(
                not e.get("ledger_differs"), "ledgers_agree", f"{e['node']} at {self.when(e['t'])}"
            )
            if e["role"] == "leader" and "term" in e:
                self.need(
                    leaders.setdefault(e["term"], e["node"]) == e["node"],
                    "one_leader",
                    f"{e['node']} and {leaders[e['term']]} in term {e['term']}",
                )
        roles = {e["node"]: e for e in self.line.roles}
        for node in self.line.member_sets(NEVER)[-1] & roles.keys():
            self.need(
                roles[node]["role"] in ("leader", "follower"), "grantors_rejoin", str(roles[node])
            )
        self.need(
            self.final and len(self.r.served) >= 1000,
            "run_is_whole",
            "no final trees, or hardly a read",
        )
        self.need(
            "restore" not in self.r.phase or self.r.of("restored"),
            "restore",
            "no grant was possible before the backup",
        )
        for e, fresh in zip(self.r.of("restored"), self.r.of("fresh")):
            self.figures["restores"] += 1
            old = sum(len(self.caps[id].after(e["t"])) for id in e["old"])
            new = len(self.caps[fresh["cap"]].served) if fresh["cap"] else 0
            self.need(not self.r.reissued, "restore", f"issued twice: {self.r.reissued}")
            self.need(
                (e["code"], old, new) == (0, 0, 100),
                "restore",
                f"exit {e['code']}; {old} reads under old capabilities; {new} of 100 under a new one",
            )


def main(folder):
    checker = Checker(load(folder)).run()
    setup, figures, violations = checker.r.setup, checker.figures, checker.violations
    for path in Path(folder).glob("stats-*.jsonl"):
        lines = path.read_text().split("\n")[:-1]
        figures.update(
            {
                name: json.loads(lines[-1])["stats"]["budget"][name]
                for name in ("advances", "refills")
                if lines
            }
        )
        figures.update(
            {
                name: json.loads(lines[-1])["stats"][name]
                for name in ("bytes_sent", "bytes_relayed")
                if lines
            }
        )
        cache = (
            next(
                (
                    it
                    for it in json.loads(lines[-1]).values()
                    if isinstance(it, dict) and "misses" in it
                ),
                {},
            )
            if lines
            else {}
        )
        figures.update(
            {
                f"cache_{name}": cache[name]
                for name in ("answered", "misses", "refused", "fetches")
                if cache
            }
        )
    if setup.get("liar"):
        figures.update(
            "lie_" + line.split()[1]
            for line in open(Path(folder) / f"{setup['liar']}.log")
            if line.startswith("LIE ")
        )
    for peer in list(MIRRORS)[1:] if "versions" in figures else []:
        figures["mirror_copies_completed"] += (
            (Path(folder) / f"{peer}.log").read_text().count(f" mirrored share={LIVING} ")
        )
        figures["mirror_copies_wanted"] += figures["versions"]
    figures = {name: int(value) for name, value in sorted(figures.items())}
    (Path(folder) / "result.json").write_text(
        json.dumps(
            {"setup": setup, "figures": figures, "violations": violations, "notes": checker.notes},
            indent=1,
        )
    )
    print(" ".join(f"{name}={value}" for name, value in figures.items()))
    for note in checker.notes:
        print("note:", note)
    for check, cases in violations.items():
        print(*(f"VIOLATION {check}: {case}" for case in cases[:5]), sep="\n")
    print(
        "FAIL" if violations else "PASS",
        f"seed={setup['seed']} profile={setup['profile']} grantors={len(setup['members'])} hands={setup['hands']}",
        f"load={next((e.get('load', 0) for e in checker.r.of('phase') if e['name'] == 'stop'), 0):.0f}",
        f"faults={len(checker.r.faults)} served={figures['served']} receipts={figures.get('receipts', 0)} max_leak={figures['max_leak']}",
        *(f"{check}x{len(cases)}" for check, cases in violations.items()),
    )
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
