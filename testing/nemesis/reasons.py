"""The checks on the reason that a refusal gives, on resting units, and on dismissed mirrors."""

import bisect
import functools
from collections import Counter, defaultdict

from record import NEVER, SETTLE, UNKNOWN, S
from world import AGENTS, device

RESTING = 48
QUIET = 11 * S  # Resting units return after 10 s, at a tick of 250 ms, and with a routine report.
ABOUT_THE_CAPABILITY = {"Exhausted", "Revoked", "Removed"}


class ReasonChecks:
    def is_pooled(self, cap):
        """All that is below a pooled capability is pooled too."""
        return (
            self.is_pooled(cap.renews)
            if cap.renews
            else bool(cap.made.get("pooled") or cap.parent and self.is_pooled(cap.parent))
        )

    def drawing_on(self, cap):
        return [cap] + [
            it for child in cap.children if self.is_pooled(child) for it in self.drawing_on(child)
        ]

    def drawn_on(self, cap):
        return [cap] + (self.drawn_on(cap.parent) if self.is_pooled(cap) else [])

    @functools.cached_property
    def commands_by_cap(self):
        calls = defaultdict(list)
        for c in self.r.ops("top_up", "delegate", "renew", outcomes=UNKNOWN | {"ok"}):
            calls[c["cap"]].append(c)
        return calls

    def surely_left(self, cap, start, end):
        """Units of this count that were certainly unspent all the time from `start` to `end`, wherever they lay."""
        calls, pool = self.commands_by_cap, self.drawing_on(cap)
        left = cap.count + sum(
            c["reads"]
            for c in calls[cap.id]
            if c["op"] == "top_up" and c["outcome"] == "ok" and c["done"] < start
        )
        for member in [it for it in pool if not self.is_pooled(it)]:
            left -= sum(
                c["reads"] * (len(c["to"]) + c.get("copies", 0))
                for c in calls[member.id]
                if c["op"] == "delegate" and not c["pooled"] and c["sent"] < end
            )
            for child in [it for it in member.children if not self.is_pooled(it)]:
                left -= sum(
                    c["reads"] for c in calls[child.id] if c["op"] == "top_up" and c["sent"] < end
                )
        # What was charged and never seen, or forfeited, is known only in the end, and may have gone at any time.
        units = self.final.get(cap.id, {}).get("units", {"served": NEVER, "forfeited": 0})
        unseen = max(0, units["served"] + units["forfeited"] - sum(len(it.served) for it in pool))
        return left - unseen - sum(bisect.bisect_left(it.served, (end,)) for it in pool)

    def check_exhausted_is_true(self):
        """A call of the library that ends as exhausted had a count with nothing left, at some time during the call."""
        seen = set()
        for read in self.r.reads if not self.r.liar else []:
            if read.outcome == "Exhausted" and read.start < self.r.phase.get("restore", NEVER):
                self.figures["exhausted"] += 1
                if (key := (read.cap, read.start // 1000)) not in seen:
                    seen.add(key)
                    cap = self.caps[read.cap]
                    left = min(
                        self.surely_left(it, read.start, read.end) for it in self.drawn_on(cap)
                    )
                    if left > 0:
                        top_ups = [
                            c["done"]
                            for it in self.drawn_on(cap)
                            for c in self.commands_by_cap[it.id]
                            if c["op"] == "top_up" and c["done"] < read.start
                        ]
                        since = (
                            f"{(read.start - max(top_ups)) // 1000} ms after a top-up"
                            if top_ups
                            else "with no top-up"
                        )
                        self.need(
                            False,
                            "exhausted_after_top_up" if top_ups else "exhausted_is_true",
                            f"{read.cap} at {self.when(read.start)}: {left} left, {since}",
                        )

    def check_calm_refusals(self):
        """With no fault for 2 s, a read within its paths is served, or refused for its count or a revocation."""
        for read in self.r.reads if not self.r.liar else []:
            if (
                read.outcome != "ok"
                and read.outcome not in ABOUT_THE_CAPABILITY
                and read.start < self.r.phase["stop"]
            ):
                cap, c = self.caps[read.cap], self.r.readers[read.reader]
                if (
                    c["mode"] != "direct"
                    and c["by"] == cap.holder in AGENTS
                    and not cap.living
                    and read.folder in cap.folders
                ):
                    self.need(
                        self.line.worst(c["by"], read.start - SETTLE, read.end),
                        "calm_refusal",
                        lambda: f"{self.when(read.start)}: {read}",
                    )
        for c in self.r.ops(
            "grant", "delegate", "top_up", "renew", "revoke", "show", outcomes=UNKNOWN
        ):
            if c["by"] in ["admin", *AGENTS] and c["sent"] < self.r.phase["stop"]:
                self.need(
                    self.line.worst(c["by"], c["sent"] - SETTLE, c["done"]),
                    "calm_refusal",
                    f"{c['op']} at {self.when(c['sent'])}: {c['value']}",
                )

    def check_lasting_refusals(self):
        """Whatever the faults, only the holder is served, and nobody is told what is not so of a capability, a device or a file."""
        removals = defaultdict(
            lambda: NEVER, {c["name"]: c["sent"] for c in reversed(self.r.ops("remove"))}
        )
        for read in (
            [read for read in self.r.reads if read.start < self.r.phase.get("restore", NEVER)]
            if not self.r.liar
            else []
        ):
            cap, c, say = (
                self.caps[read.cap],
                self.r.readers[read.reader],
                lambda: f"{self.when(read.start)}: {read}",
            )
            if c["by"] != cap.holder:
                self.figures["reads_by_others"] += 1
                self.need(read.outcome != "ok", "only_the_holder", say)
            elif read.outcome != "ok":
                false = {
                    "UnknownCapability": True,
                    "NotYours": True,
                    "BadInput": True,
                    "Removed": removals[c["by"]] > read.end,
                    "Revoked": cap.doomed() > read.end,
                    "Replaced": not cap.living,
                }
                self.need(not false.get(read.outcome), "no_false_refusal", say)
        for c in self.r.ops("delegate", "top_up", "renew", "revoke", "show"):
            if c["sent"] < self.r.phase.get("restore", NEVER) and c.get("cap") in self.caps:
                false = {
                    "UnknownCapability": True,
                    "Removed": removals[c["by"]] > c["done"],
                    "Revoked": self.caps[c["cap"]].doomed() > c["done"],
                }
                self.need(
                    not false.get(c["outcome"]),
                    "no_false_refusal",
                    f"{c['op']} at {self.when(c['sent'])}: {c['value']}",
                )

    def check_waits_for_the_group(self):
        """A grantor gives a call up after 1 to 5 s, and the device, which repeats it, after 6 s."""
        dark = self.line.spans("admin" in s for s in self.line.starved)
        for c in self.r.ops(
            "grant", "delegate", "top_up", "renew", "revoke", "show", outcomes=UNKNOWN
        ):
            took = c["done"] - c["sent"]
            self.most(f"call_{c['outcome']}_ms", took // 1000)
            self.need(
                took < 7 * S,
                "call_waits_6s",
                f"{c['op']} at {self.when(c['sent'])}: {c['outcome']} after {took // 1000} ms",
            )
            if any(start + S < c["sent"] and c["done"] < end for start, end in dark):
                self.figures.update(
                    {"calls_without_majority": 1, f"calls_without_majority_{c['outcome']}": 1}
                )

    def check_window_held_names(self):
        """The refusal names the peers that do not answer: at least one, and none that has been in order all along."""
        for e in self.r.of("window_held") if not self.r.liar else []:
            near = [
                f
                for f in self.r.faults
                if f["times"][0] < e["t"] and e["began"] - SETTLE < f["times"][3]
            ]
            struck = {
                n
                for f in near
                for n in [*f.get("nodes", []), *(n for pair in f.get("pairs", []) for n in pair)]
            }
            self.figures["window_held"] += 1
            # The names come from the group, so they can be judged only while that is in order, and no peer has just woken.
            lasts = all(e["t"] < f["times"][2] for f in near)
            if (
                near
                and lasts
                and not any(n[0] == "g" for f in near for n in f.get("nodes", []))
                and not any(f.get("pairs") for f in near)
            ):
                self.figures["window_held_judged"] += 1
                what = f"{e['cap']} at {self.when(e['began'])} names {e['names']}; struck: {sorted(struck)}"
                self.need(e["names"], "window_held_names_nobody", what)
                self.need(
                    set(e["names"]) <= {device(p) for p in struck},
                    "window_held_blames_a_sound_peer",
                    what,
                )

    def check_resting(self):
        last = defaultdict(int)
        for read in self.r.reads:
            last[read.cap] = max(last[read.cap], read.end)
        for c in self.r.ops("show", outcomes={"ok"}):
            if c.get("resting") and last[c["cap"]] and not self.r.liar:
                view, idle = c["value"][0], c["sent"] - last[c["cap"]]
                if not self.line.worst("admin", c["sent"] - SETTLE, c["done"]) and idle > 2 * S:
                    out = view["subtree_outstanding"]
                    self.figures.update(
                        resting_views=1,
                        resting_views_with_units=out > 0,
                        resting_views_due=idle > QUIET,
                    )
                    # A request may have waited in a paused peer's socket, or for a cut to heal.
                    woke = max(
                        (
                            f["times"][3]
                            for f in self.r.faults
                            if f["times"][0] < last[c["cap"]] + S
                            and last[c["cap"]] - 10 * S < f["times"][3]
                        ),
                        default=0,
                    )
                    self.need(
                        not out or idle < QUIET or c["sent"] < woke + 2 * QUIET,
                        "resting_returns",
                        f"{c['cap']} at {self.when(c['sent'])}, idle {idle // 1000} ms: {view['held_by']}",
                    )
                    self.need(
                        all(h["units"] <= RESTING for h in view["held_by"]),
                        "resting_48",
                        f"{c['cap']} at {self.when(c['sent'])}: {view['held_by']}",
                    )

    def check_dismissed(self):
        """A dismissed mirror spends at most the window of each leaf."""
        for f in self.r.faults:
            if f["kind"] == "dismiss":
                self.figures["dismissals"] += 1
                for cap, n in Counter(
                    x.cap
                    for x in self.served_within(*f["times"][1:3])
                    if x.peer in f["nodes"] and not self.caps[x.cap].living
                ).items():
                    self.most("served_when_dismissed", n)
                    self.need(
                        n <= 64,
                        "dismissed_64",
                        f"{cap}: {n} by {f['nodes']} after {self.when(f['times'][1])}",
                    )
