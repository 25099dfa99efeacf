"""judge.py RUN [--doctor]: judges a record of play.py. With --doctor, plants faults in that record, and sees that each is caught."""

import copy
import functools
import itertools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

from blake3 import blake3
from desk import MIB, PORTAL, RECEIVERS, mark, tile
from record import NEVER, SETTLE, S, Timeline, load
from world import HUGE, LIVING, content, living_content

WINDOW = 64
content, living_content, tile = (
    functools.lru_cache(4096)(it) for it in (content, living_content, tile)
)


def blocks(size):
    return -(-size // MIB)


def units(row):
    """What a reply has certainly cost."""
    if row["kind"] == "cat":
        return int(row["code"] == 0)
    return blocks(row["got"][0]) if row["status"] in (200, 206) else 0


class Judge:
    def __init__(self, record, line, rows):
        self.r, self.line, self.rows, self.violations, self.figures = (
            record,
            line,
            rows,
            defaultdict(list),
            Counter(),
        )
        self.by_kind = defaultdict(list)
        for row in rows:
            self.by_kind[row["kind"], None].append(row)
            "of" in row and self.by_kind[row["kind"], row["of"]].append(row)
        self.shared = self.all("share_at_end")[0]["files"]
        self.kept = {
            path: it
            for row in self.all("folder_at_end")
            for path, it in row["files"].items()
            if "/.countdown-" not in path
        }
        self.audit = self.all("audit")[-1]["value"]
        self.restores = [e for e in record.of("disk") if e["state"] == "receiver_old_both"]

    def all(self, *kinds, of=None):
        return [row for kind in kinds for row in self.by_kind.get((kind, of), [])]

    def need(self, holds, check, row, more=""):
        if not holds:
            shown = {
                k: v
                for k, v in row.items()
                if k not in ("sent", "done", "files") and v not in (None, "", [], {})
            }
            self.violations[check].append(
                f"{self.r.when(row.get('sent', row['done']))}..{self.r.when(row['done'])} {more} {str(shown)[:700]}"
            )

    def is_calm(self, row, settle=SETTLE):
        return not self.line.worst("admin", row["sent"] - settle, row["done"])

    def doomed(self, of, leaf):
        return min(
            (it["sent"] for it in self.all("end", of=of) if leaf in it["covers"]), default=NEVER
        )

    def allowed(self, of, time=NEVER):
        return sum(
            it["count"]
            for it in self.all("grant", "top_up", of=of)
            if it["code"] in (0, 6) and it["sent"] < time
        )

    def lost_with_its_disk(self, row, path):
        """The receiver's folder went back to a time before this file, which no mirror was known to have."""
        return "--wait" not in row["args"] and any(
            e["node"] == RECEIVERS[path[0]] and e["since"] < row["done"] and row["sent"] < e["t"]
            for e in self.restores
        )

    def run(self):
        for name in vars(Judge):
            name.startswith("check_") and getattr(self, name)()
        return self

    def check_deliveries(self):
        """A path has the last take that was confirmed, or a later one that was tried. It never has anything else."""
        tries = defaultdict(list)
        for row in self.all("put", "share"):
            self.figures[f"{row['kind']}_exit_{row['code']}"] += 1
            for path in row["files"]:
                tries[path].append(row)

        def judge(path, found, time, check):
            rows = [it for it in tries[path] if it["sent"] < time]
            last = max((n for n, it in enumerate(rows) if it["code"] == 0), default=None)
            if last is not None and not any(
                self.lost_with_its_disk(it, path) for it in rows[last:]
            ):
                self.need(
                    found in [it["files"][path] for it in rows[last:]],
                    check,
                    rows[last],
                    f"{path} is {found}, not {rows[last]['files'][path]}",
                )
            return last is not None

        for path in list(tries):
            self.figures["files_confirmed"] += judge(
                path, self.shared.get(path), NEVER, "confirmed_files_stay"
            )
            self.restores or judge(path, self.kept.get(path), NEVER, "confirmed_files_on_disk")
        for path, found in [*self.shared.items(), *self.kept.items()]:
            self.need(
                found in [it["files"][path] for it in tries[path]],
                "only_whole_files",
                self.all("get")[0],
                f"{path} is {found}",
            )
        for row in self.all("look"):
            self.figures[f"look_exit_{row['code']}"] += 1
            if row["code"] in (0, 3):
                judge(
                    row["path"],
                    row["value"] if row["code"] == 0 else None,
                    row["done"],
                    "confirmed_is_published",
                )
        self.need(
            self.restores or self.all("get")[-1]["code"] == 0,
            "share_is_readable",
            self.all("get")[-1],
        )
        for row in self.all("mirrored"):
            self.figures["mirrors_inspected"] += 1
            swapped = any(
                e["node"] == row["peer"] and row["sent"] - S < e["t"] < row["done"] + S
                for e in self.r.of("disk")
            )
            self.need(swapped or not row["lacks"], "wait_means_mirrored", row)

    def check_wholeness(self) -> None:
        """In each version that was seen, a job's folder is the result of some of its takes, each in full, in their order."""
        takes = defaultdict(list)
        for row in self.all("put"):
            if row["files"] not in takes[row["of"]]:
                takes[row["of"]].append(row["files"])

        def judge(row: dict, files: dict, paths: dict) -> None:
            for job in {path.split("/")[1] for path in paths} - {"own"}:
                found = {k: v for k, v in files.items() if v and k.split("/")[1] == job}
                results = (
                    {
                        k: v
                        for take in itertools.compress(takes[job], picks)
                        for k, v in take.items()
                    }
                    for picks in itertools.product([0, 1], repeat=len(takes[job]))
                )
                self.need(found in results, "all_or_none", row, f"{job} has {str(found)[:300]}")

        version = {}
        for row in self.all("version"):
            self.figures["versions_seen"] += 1
            version |= row["files"]
            judge(row, version, row["files"])
        judge(self.all("share_at_end")[0], self.shared, self.shared)
        # A backup may have been taken amid the renames, and restored under a later version.
        if not self.restores:
            judge(self.all("folder_at_end")[0], self.kept, self.kept)
        for row in self.all("after_end"):
            self.figures[f"after_end_exit_{row['code']}"] += 1
            is_there = row["path"] in self.shared or row["path"] in self.kept
            self.need(row["code"] != 3 or not is_there, "no_commit_after_revocation", row)

    def written(self, job):
        """The least that a job's deliveries have cost: each take that was confirmed or is there, and each folder."""
        there = {(path, *it) for path, it in self.kept.items() if path.split("/")[1] == job}
        confirmed = Counter(
            (path, *it)
            for row in self.all("put", of=job)
            if row["code"] == 0
            for path, it in row["files"].items()
        )
        takes = there | confirmed.keys()
        return sum(blocks(it[1]) + max(1, confirmed[it]) for it in takes) + len(
            {it[0].rsplit("/", 1)[0] for it in takes}
        )

    def check_counts(self):
        roots = {}
        for row in self.all("grant"):
            if row["code"] == 0:
                of, spent = row["of"], 0
                for reply in sorted(
                    self.all("tile", "cat", "view", of=of), key=lambda it: it["done"]
                ):
                    spent += units(reply)
                    if spent > row["count"] and spent > self.allowed(of, reply["done"]):
                        self.need(
                            False,
                            "count_bound",
                            reply,
                            f"{spent} of {self.allowed(of, reply['done'])}",
                        )
                        break
                if "--writes" in row["args"]:
                    spent = self.written(of)
                    self.need(
                        spent <= self.allowed(of),
                        "write_count_bound",
                        row,
                        f"{spent} of {self.allowed(of)}",
                    )
                kind = of.rstrip("0123456789")
                self.figures.update(
                    {
                        f"{kind}s": 1,
                        f"{kind}_units": spent,
                        f"{kind}_counts_met_exactly": spent == self.allowed(of),
                    }
                )
                if not self.all("renew", of=of):
                    roots[
                        (row["value"][0] if isinstance(row["value"], list) else row["value"])["id"]
                    ] = row, spent
        top, charged = {}, Counter()
        for it in self.audit:
            if it["id"] and it["id"] not in top:
                top[it["id"]] = top.get(it["parent"], it["id"])
                charged[top[it["id"]]] += it["served"] + it["forfeited"] + it["outstanding"]
        for id, (row, spent) in roots.items():
            self.need(
                spent <= charged[id], "all_is_charged", row, f"{spent} seen, {charged[id]} charged"
            )

    def check_revocations(self):
        for end in self.all("end"):
            receipt = (
                end["value"]
                if isinstance(end["value"], dict) and "outstanding" in end["value"]
                else None
            )
            if receipt:
                of, what = (
                    end["of"],
                    "_".join(
                        it.strip("-")
                        for it in end["args"][:2]
                        if it
                        in ("leave", "remove", "revoke", "team", "member", "--team", "--holder")
                    ),
                )
                late = Counter()
                for row in self.all("tile", "cat", "view", of=of):
                    late[row["leaf"]] += (
                        units(row)
                        if row["leaf"] in end["covers"] and row["sent"] > end["done"]
                        else 0
                    )
                for row in self.all("names", of=of) if not self.restores else []:
                    named = sum(path.startswith(row["path"] + "/") for path in self.kept)
                    late["writer"] += max(named, row["at_end"]) - row["count"]
                kind = of.rstrip("0123456789")
                self.figures.update(
                    {
                        "receipts": 1,
                        f"ended_by_{what}": 1,
                        f"{kind}_receipts_with_a_leak": late.total() > 0,
                    }
                )
                self.figures[f"max_{kind}_leak"] = max(
                    self.figures[f"max_{kind}_leak"], 0, *late.values()
                )
                self.need(max(late.values(), default=0) <= WINDOW, "leak_64", end, dict(+late))
                self.need(late.total() <= receipt["outstanding"], "receipt_bound", end, dict(+late))
        for row in self.all("invite"):
            joins = [it for it in self.all("join", of=row["of"]) if it["code"] == 0]
            self.figures["joins"] += len(joins)
            self.need(
                len({it["value"]["name"] for it in joins}) == len(joins) <= row["count"],
                "invitation_uses",
                row,
                f"{len(joins)} joined",
            )
            for end in [
                it
                for it in self.all("end", of=row["of"])
                if it["code"] == 0 and it["args"][:2] == ["remove", "--team"]
            ]:
                self.need(
                    all(it["sent"] < end["done"] for it in joins), "no_join_outlasts_a_team", end
                )

    def check_majority(self):
        for start, end in self.line.spans("admin" in s for s in self.line.starved):
            inside, served = lambda row: start < row["sent"] and row["done"] < end, Counter()
            for row in filter(inside, self.all("put", "end", "grant", "join", "top_up", "renew")):
                self.need(row["code"], "ack_needs_majority", row)
            for row in filter(inside, self.all("tile", "cat", "view")):
                served[row["of"], row["leaf"]] += units(row)
                self.need(served[row["of"], row["leaf"]] <= WINDOW, "refuse_without_majority", row)
            self.figures["spans_without_majority"] += 1

    def check_bytes(self):
        seed, versions, hashes = self.r.setup["seed"], self.r.of("published"), {}
        for row in filter(units, self.all("tile", "cat")):
            self.need(
                row.get("got", row.get("value")) == mark(tile(row["number"])[1]), "bytes_match", row
            )
        for row in filter(units, self.all("view")):
            if row["share"] == LIVING:
                self.need(len(row["stamps"]) <= 1, "one_version", row)
                if len(row["stamps"]) != 1:
                    continue
                # Its bytes were the newest at some time between the link's issue and its revocation.
                stamp, issued = row["stamps"][0], self.all("grant", of=row["of"])[0]["sent"]
                revoked = min(
                    (it["done"] for it in self.all("end", of=row["of"]) if it["code"] == 0),
                    default=NEVER,
                )
                stale = any(
                    e["number"] > stamp and row["file"] in e["files"] and e["t"] < issued
                    for e in versions
                )
                self.need(
                    not stale
                    and any(
                        e["number"] == stamp and e["sent"] < min(revoked, row["done"])
                        for e in versions
                    ),
                    "versions_named",
                    row,
                )
            data = (
                tile(row["file"])[1]
                if row["share"] == "tiles"
                else content(seed, *row["file"])
                if row["share"] == "s"
                else living_content(seed, *row["file"], stamp)
            )
            first, last = (
                row["headers"]["Range"][6:].split("-") if row["status"] == 206 else (0, "")
            )
            wanted = memoryview(data)[int(first) : int(last or len(data)) + 1]
            self.need(
                row["length"] == len(wanted) and row["got"] == mark(wanted[: row["got"][0]]),
                "bytes_match",
                row,
            )
            key = row["path"], *row["stamps"]
            hashes[key] = hashes.get(key) or blake3(data).hexdigest()
            self.need(row["etag"] == f'"{hashes[key]}"', "etag_is_the_hash", row)
            self.need(
                row["status"] == 200 or row["headers"].get("If-Range", row["etag"]) == row["etag"],
                "one_version",
                row,
            )

    def check_proof_of_delivery(self):
        """Each whole download has its row, unless the portal was killed just then. No row lacks its replies."""
        rows = Counter(
            (it["label"], it["file"]["path"], f'"{it["file"]["hash"]}"')
            for it in self.audit
            if it["file"]
        )
        kills = [f["times"] for f in self.r.faults if f["kind"] == "kill" and PORTAL in f["nodes"]]
        whole, begun = defaultdict(list), Counter()
        for row in self.all("view"):
            key = row["of"], row["path"], row.get("etag")
            begun[key] += row["status"] in (200, 206)
            begun[key[:2]] += row["status"] is None
            if (
                row["status"] == 200
                and row["whole"]
                and not any(t[0] - S // 10 < row["done"] and row["sent"] < t[1] for t in kills)
            ):
                whole[key].append(row)
        self.figures.update(
            delivered_rows=rows.total(), whole_downloads=sum(map(len, whole.values()))
        )
        for key, views in whole.items():
            self.need(
                rows[key] >= len(views),
                "download_has_its_row",
                views[-1],
                f"{rows[key]} rows for {len(views)} downloads",
            )
        for key, count in rows.items():
            self.need(
                count <= begun[key] + begun[key[:2]],
                "row_has_its_download",
                {"done": 0, "key": key},
                f"{count} rows for {begun[key]} replies",
            )

    def check_refusals(self):
        """A refusal's reason is true. With no fault for 2 s there is no other reason than the count or a revocation."""
        for row in self.all("tile", "cat", "view", "put", "look"):
            of, leaf = row["of"], row.get("leaf", "writer")
            if "code" in row:
                why = {0: None, -9: None, 4: "denied", 5: "exhausted", 6: "unavailable"}.get(
                    row["code"], "other"
                )
            else:
                why = row.get("outcome") or (None if row["whole"] or row["hung_up"] else "cut")
            if not why:
                continue
            self.figures[f"{row['kind']}_{why}"] += 1
            is_small = row["kind"] != "look" and self.allowed(of) < HUGE
            renewals = [it for it in self.all("renew", of=of) if it["sent"] < row["done"]]
            # A team's grant has a new id after a renewal. A link's URL stays.
            has_ended = row["kind"] != "look" and (
                self.doomed(of, leaf) < row["done"] or row["kind"] != "view" and bool(renewals)
            )
            moves = (
                row.get("share") == LIVING or row["kind"] in ("put", "look") and bool(self.restores)
            )
            is_true = {
                "denied": has_ended,
                "exhausted": is_small,
                "unavailable": True,
                "cut": True,
            }.get(why, moves and why in ("replaced", "other"))
            self.need(is_true, "no_false_refusal", row)
            resuming = any(
                it["sent"] - S < row["done"] and row["sent"] < it["done"] + S
                for it in self.all("resume")
            )
            if (
                why in ("unavailable", "cut")
                and self.is_calm(row)
                and not (why == "cut" and (has_ended or is_small or moves))
                and not resuming
            ):
                self.need(
                    False,
                    "download_outlasts_renewal"
                    if why == "cut" and any(row["sent"] < it["done"] + S for it in renewals)
                    else "calm_refusal",
                    row,
                )
        for row in self.all(
            "grant",
            "delegate",
            "top_up",
            "renew",
            "end",
            "join",
            "invite",
            "team",
            "share",
            "resume",
        ):
            self.need(
                row["code"] != 6 or "--wait" in row["args"] or not self.is_calm(row),
                "calm_refusal",
                row,
            )
            is_behind = (
                row["args"][:1] == ["share"]
                and row["code"] == 2
                and any(e["t"] < row["done"] for e in self.restores)
            )
            self.figures["shares_refused_from_an_old_folder"] += is_behind
            self.need(
                is_behind
                or row["code"] in (0, 6)
                or row["kind"] not in ("grant", "share", "resume", "invite"),
                "no_false_refusal",
                row,
            )
        for row in self.rows:
            self.need(
                not row.get("hung") and "timed out" not in row.get("error", ""), "calls_end", row
            )
            self.need(row.get("code") not in (1, 101, -6, -11), "no_process_dies", row)
            if "sent" in row and row["kind"] in ("put", "view", "tile", "look", "end", "join"):
                self.figures[f"max_{row['kind']}_ms"] = max(
                    self.figures[f"max_{row['kind']}_ms"], (row["done"] - row["sent"]) // 1000
                )
        for e in self.r.of("died"):
            self.need(False, "no_process_dies", e | {"done": e["t"]})
        for name in "files_confirmed", "versions_seen", "team_units", "link_units", "receipts":
            self.need(self.figures[name], "run_is_whole", {"done": 0}, f"no {name}")


def doctor(record, line, rows):
    def first(rows, kind, test=lambda row: True):
        return next(row for row in rows if row["kind"] == kind and test(row))

    def leak(kind, copies):
        def plant(rows):
            served = {(it["of"], it["leaf"]): it for it in rows if it["kind"] == kind and units(it)}
            end = first(
                rows, "end", lambda it: it["code"] == 0 and (it["of"], it["covers"][0]) in served
            )
            rows += [served[end["of"], end["covers"][0]] | {"sent": end["done"] + 1}] * (
                copies or end["value"]["outstanding"] + 1
            )

        return plant

    def shrink(kind):
        def plant(rows):
            of = first(rows, kind, lambda it: it["code"] == 0 if kind == "put" else units(it))["of"]
            [
                it.update(count=0)
                for it in rows
                if it.get("of") == of and it["kind"] in ("grant", "top_up")
            ]

        return plant

    def publish_in_two_steps(rows: list[dict]) -> None:
        """The end is as it should be, but one version has only a part of a take."""
        put = first(rows, "put", lambda it: sum(size > 0 for size, _ in it["files"].values()) > 1)
        part = max(put["files"], key=put["files"].get)
        rows.insert(
            0, {"kind": "version", "done": put["done"], "files": {part: put["files"][part]}}
        )

    path = next(iter(first(rows[::-1], "put", lambda it: it["code"] == 0)["files"]))
    delivered = lambda rows: next(it for it in first(rows, "audit")["value"] if it["file"])
    planted = [
        ("confirmed_files_stay", lambda rows: first(rows, "share_at_end")["files"].pop(path)),
        (
            "only_whole_files",
            lambda rows: first(rows, "share_at_end")["files"].update({path: [1, 1]}),
        ),
        ("all_or_none", publish_in_two_steps),
        (
            "all_or_none",
            lambda rows: first(rows, "version")["files"].update({"a/.countdown-staged-f": [1, 1]}),
        ),
        (
            "no_commit_after_revocation",
            lambda rows: rows.append({"kind": "after_end", "done": 0, "code": 3, "path": path}),
        ),
        ("confirmed_is_published", lambda rows: first(rows, "look").update(code=3)),
        ("wait_means_mirrored", lambda rows: first(rows, "mirrored").update(lacks=["x"])),
        ("write_count_bound", shrink("put")),
        ("count_bound", shrink("tile")),
        ("count_bound", shrink("view")),
        (
            "all_is_charged",
            lambda rows: [it.update(served=0) for it in first(rows, "audit")["value"]],
        ),
        ("leak_64", leak("tile", 65)),
        ("leak_64", leak("view", 65)),
        ("receipt_bound", leak("tile", 0)),
        ("receipt_bound", leak("view", 0)),
        (
            "leak_64",
            lambda rows: [
                it.update(count=it["count"] - 65) for it in rows if it["kind"] == "names"
            ],
        ),
        ("invitation_uses", lambda rows: first(rows, "invite").update(count=1)),
        ("bytes_match", lambda rows: first(rows, "view", units)["got"].__setitem__(1, 0)),
        ("etag_is_the_hash", lambda rows: first(rows, "view", units).update(etag='"0"')),
        (
            "download_has_its_row",
            lambda rows: [it.update(file=None) for it in first(rows, "audit")["value"]],
        ),
        (
            "row_has_its_download",
            lambda rows: first(rows, "audit")["value"].extend([delivered(rows)] * 99),
        ),
        ("no_false_refusal", lambda rows: first(rows, "view").update(status=403, outcome="denied")),
    ]
    before, missed = Judge(record, line, rows).run().violations, []
    for check, plant in planted:
        plant(doctored := copy.deepcopy(rows))
        len(Judge(record, line, doctored).run().violations[check]) > len(
            before[check]
        ) or missed.append(check)
    print(f"doctor: caught {len(planted) - len(missed)} of {len(planted)}; missed {missed}")
    return bool(missed)


def main(folder, option=None):
    record, rows = load(folder), [json.loads(line) for line in open(Path(folder) / "studio.jsonl")]
    if option == "--doctor":
        return doctor(record, Timeline(record), rows)
    judge, setup = Judge(record, Timeline(record), rows).run(), record.setup
    figures, violations = (
        {name: int(value) for name, value in sorted(judge.figures.items())}
        | {"faults": len(record.faults)},
        judge.violations,
    )
    (Path(folder) / "result.json").write_text(
        json.dumps({"setup": setup, "figures": figures, "violations": violations}, indent=1)
    )
    print(*(f"{name}={value}" for name, value in figures.items()))
    for check, cases in violations.items():
        print(*(f"VIOLATION {check}: {case}" for case in cases[:5]), sep="\n")
    print(
        "FAIL" if violations else "PASS",
        "studio",
        *(f"{name}={setup[name]}" for name in ("seed", "profile", "hands", "receivers")),
        f"load={record.of('phase')[1]['load']:.0f}",
        *(
            f"{name}={figures.get(name)}"
            for name in ("faults", "files_confirmed", "team_units", "link_units", "receipts")
        ),
        f"max_leak={max(value for name, value in figures.items() if name.endswith('_leak') and name.startswith('max'))}",
        *(f"{check}x{len(cases)}" for check, cases in violations.items()),
    )
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
