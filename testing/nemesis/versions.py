"""The checks on capabilities that follow the living share."""

import bisect
import functools
import heapq
import zlib
from collections import Counter, defaultdict

from record import NEVER, REFILL, SETTLE, WEATHER, S
from world import living_content

NEWS = S  # In a calm, the longest that a running program may take to hear of a version.
RECONNECT = (
    6 * S
)  # A program whose grantor falls silent is documented to find another in about 5 s.
UNCHANGING = 3


class Versions:
    """Each version's number is its place in `all`, counted from 1."""

    def __init__(self, record):
        self.all, self.writes = record.of("published"), defaultdict(list)
        self.sent, self.acked = [e["sent"] for e in self.all], [e["t"] for e in self.all]
        self.numbers = {e["root"]: e["number"] for e in self.all}
        for e in self.all:
            for folder, file in e["files"]:
                self.writes[folder, file].append(e["number"])

    def surely(self, time):
        """The newest version that had been acknowledged."""
        return bisect.bisect_left(self.acked, time)

    def maybe(self, time):
        """The newest version that had been sent."""
        return bisect.bisect_left(self.sent, time)

    def named(self, cap, time):
        """The first and the last version that `cap` can have named by then."""
        if cap.pin:
            return self.surely(cap.pin["sent"]), self.maybe(cap.pin["done"])
        return self.surely(cap.made["sent"]), self.maybe(min(time, cap.dead))

    def holding(self, read):
        """The first and the last version in which the file is as the read got it."""
        writes = self.writes[read.folder, read.file] + [NEVER]
        return (
            (read.stamp, writes[writes.index(read.stamp) + 1] - 1)
            if read.stamp in writes
            else (NEVER, 0)
        )

    def being_written(self, read):
        """Whether the file was on the publisher's disk, and not yet acknowledged, at some time during the read."""
        return any(
            self.all[n - 1]["began"] < read.end and read.start < self.all[n - 1]["t"]
            for n in self.writes[read.folder, read.file]
        )


class VersionChecks:
    @functools.cached_property
    def versions(self):
        return Versions(self.r)

    @functools.cached_property
    def living_reads(self):
        return [read for read in self.r.reads if self.caps[read.cap].living]

    def check_delivered_versions(self):
        content = functools.cache(
            lambda *key: memoryview(living_content(self.r.setup["seed"], *key))
        )
        for e in self.versions.all:
            self.figures["versions"] += 1
            self.need(
                e["numbered"] == e["number"],
                "once_only",
                f"version {e['number']} was numbered {e['numbered']}",
            )
        self.figures.update(
            "prunes_cut_short" if e["code"] else "prunes_finished"
            for e in self.r.of("cli")
            if e["args"][0] == "prune"
        )
        pinned = {}
        for read in self.living_reads:
            cap, say = self.caps[read.cap], lambda: f"{self.when(read.start)}: {read}"
            self.figures.update([f"living_{read.way}_{read.outcome}"])
            if read.outcome != "ok":
                direct = self.r.readers[read.reader]["mode"] == "direct"
                self.need(direct or read.outcome != "NoSuchPath", "good_copy_used", say)
                self.need(
                    direct or read.outcome != "Corrupt" or self.versions.being_written(read),
                    "good_copy_used",
                    say,
                )
                self.need(
                    direct or read.outcome != "Replaced" or read.file != UNCHANGING,
                    "open_file_stays",
                    say,
                )
                continue
            (first, last), (low, high) = (
                self.versions.holding(read),
                self.versions.named(cap, read.end),
            )
            right = (
                content(read.folder, read.file, read.stamp)[read.offset : read.offset + read.length]
                if first <= last
                else b""
            )
            self.need(
                right and (read.got, read.crc) == (len(right), zlib.crc32(right)),
                "bytes_match",
                say,
            )
            self.need(not read.version or first <= read.version <= last, "open_file_stays", say)
            first, last = (read.version, read.version) if read.version else (first, last)
            self.need(
                first <= high and low <= last,
                "versions_named",
                lambda: f"named {low}..{high}, got {first}..{last} at {say()}",
            )
            if cap.pin:
                low, high = pinned.get(cap.pin["id"], (low, high))
                pinned[cap.pin["id"]] = low, high = max(low, first), min(high, last)
                self.need(
                    low <= high, "versions_named", lambda: f"a pinned capability moved at {say()}"
                )

    def check_named_versions(self):
        """What peers serve when they are asked for any version, and what the grantors say."""
        for x in self.r.replies:
            if x.version:
                low, high = self.versions.named(self.caps[x.cap], x.done)
                self.figures.update(
                    probes=1,
                    probes_unnamed=not low <= x.version <= high,
                    probes_past_a_revocation=x.version > high
                    and self.caps[x.cap].dead < x.sent
                    and x.outcome != "Revoked",
                )
                self.need(
                    x.outcome != "ok" or low <= x.version <= high,
                    "versions_named",
                    lambda: f"named {low}..{high}: {self.when(x.sent)}: {x}",
                )
        for c in self.r.ops("named", outcomes={"ok"}):
            cap = self.caps[c["cap"]]
            low, high = self.versions.named(cap, c["done"])
            must = (
                range(
                    self.versions.maybe(cap.made["done"]),
                    self.versions.surely(min(c["sent"], cap.doomed())) + 1,
                )
                if not cap.pin
                else []
            )
            for number, root in zip(c["numbers"], c["value"]):
                self.figures.update(
                    named_asked=1,
                    named_asked_past_a_revocation=cap.dead < c["sent"]
                    and high < number <= self.versions.surely(c["sent"]),
                )
                sound = (
                    low <= number <= high and self.versions.numbers.get(root) == number
                    if root
                    else number not in must
                )
                self.need(
                    sound,
                    "versions_named",
                    f"{cap.id} named {low}..{high}; at {self.when(c['done'])} the root of {number} is {root}",
                )
        frozen = {}
        for c, view in self.r.views:
            cap = self.caps.get(view["id"])
            if cap and cap.living and c["sent"] < self.r.phase.get("restore", NEVER):
                number, (low, high) = (
                    self.versions.numbers.get(view["terms"]["root"], 0),
                    self.versions.named(cap, c["done"]),
                )
                low = low if cap.pin else self.versions.surely(min(c["sent"], cap.doomed()))
                what = (
                    f"{cap.id}, {view['state']}, shows version {number} at {self.when(c['done'])}"
                )
                self.need(
                    low <= number <= high and view["follows"] == (not cap.pin),
                    "versions_named",
                    f"{what}, not {low}..{high}",
                )
                if view["state"] == "revoked":
                    self.figures["frozen_views"] += 1
                    self.need(
                        frozen.setdefault(cap.id, number) == number,
                        "root_freezes",
                        f"{what}, and {frozen[cap.id]} before",
                    )

    def check_never_back(self):
        """Whatever is opened is at least as new as all that the program opened before: with that capability, and with any."""
        newest, ending = defaultdict(lambda: (0, None)), []
        for read in self.living_reads:
            cap = self.caps[read.cap]
            if read.outcome != "ok" or read.way == "again" or cap.pin:
                continue
            while ending and ending[0][0] < read.start:
                _, first, earlier = heapq.heappop(ending)
                for key in earlier.cap, self.caps[earlier.cap].holder:
                    newest[key] = max(newest[key], (first, earlier), key=lambda it: it[0])
            first, last = (
                (read.version, read.version) if read.version else self.versions.holding(read)
            )
            self.figures["opens"] += 1
            heapq.heappush(ending, (read.end, first, read))
            for check, key in [("never_back", cap.id)] + [("never_back_in_program", cap.holder)] * (
                cap.doomed() > read.end
            ):
                seen, earlier = newest[key]
                self.need(
                    seen <= last,
                    check,
                    lambda: (
                        f"{cap.holder} opened version {seen} with {earlier.cap} by {self.when(earlier.end)}, "
                        f"then {last} with {cap.id} at {self.when(read.start)}"
                    ),
                )

    def check_following_service(self):
        tally, waits = Counter(), defaultdict(list)
        for read in self.living_reads:
            c = self.r.readers[read.reader]
            if c["role"] != "follower" or read.start >= self.r.phase["stop"]:
                continue
            say = lambda: f"{self.when(read.start)}: {read}"
            self.need(
                read.outcome not in ("Exhausted", "Revoked", "NotYours", "UnknownCapability"),
                "no_false_refusal",
                say,
            )
            level = self.line.worst(c["by"], read.start, read.start + REFILL)
            name = (
                "calm"
                if not self.line.worst(c["by"], read.start - SETTLE, read.start + REFILL)
                else (WEATHER + ["not_owed"])[level]
            )
            if read.way == "again":
                is_owed = (
                    name == "calm"
                    and read.file == UNCHANGING
                    and not self.line.worst(c["by"], read.start, read.end)
                )
                tally["old_files_read_on"] += (
                    is_owed and read.version < self.versions.surely(read.start) - 4
                )
                self.need(not is_owed or read.outcome == "ok", "open_file_stays", say)
                continue
            waits[c["by"], read.cap].append((read.start, read.end))
            late = read.outcome != "ok" or read.end - read.start > REFILL
            kept = ["follow_calm_unwritten"] * (
                name == "calm" and not self.versions.being_written(read)
            )
            for key in (
                [f"follow_{name}"]
                + kept
                + [f"follow_by_{self.line.cause(read.start, read.start + REFILL, SETTLE)}"]
                * (name in WEATHER)
            ):
                tally.update(
                    {f"{key}_reads": 1, f"{key}_late": late, f"{key}_refused": read.outcome != "ok"}
                )
            if name in WEATHER and self.line.worst(c["by"], read.start, read.end) < 3:
                self.most(
                    f"follow_wait_{self.line.cause(read.start, read.start + REFILL, SETTLE)}_ms",
                    (read.end - read.start) // 1000,
                )
            last = read.version or self.versions.holding(read)[1]
            if read.outcome == "ok" and last < self.versions.surely(read.start):
                age, calm = (
                    read.start - self.versions.acked[last],
                    not self.line.worst(c["by"], read.start - RECONNECT, read.start),
                )
                self.most("version_stale_calm_ms" if calm else "version_stale_ms", age // 1000)
                self.need(not calm or age <= NEWS, "hears_of_versions", say)
        self.figures.update(tally)
        for (agent, cap), spans in waits.items():
            self.stalls("follower_wait", agent, cap, spans)
        for check, key in (
            ("followers_served", "follow_calm"),
            ("refill_200ms", "follow_calm_unwritten"),
        ):
            late, reads = tally[f"{key}_late"], tally[f"{key}_reads"]
            self.need(
                self.r.liar or 100 * late <= reads,
                check,
                f"{key}: {late} of {reads} late or refused",
            )
        self.need(
            "followers" not in self.r.features
            or len(self.versions.all) > 5
            and self.figures["opens"] > 1000,
            "run_is_whole",
            "hardly a version",
        )
