"""Judges a record of `record.py`:  judge.py RECORD [--doctor]"""

import copy
import hashlib
import json
import sys
from collections import Counter, defaultdict
from typing import Any

FOLDERS, FILES = 6, 200
LETTERS = str.maketrans("0123456789", "ghijklmnop")
Row = dict[str, Any]


def name_of(folder: int, file: int) -> str:
    """No digits, so that nothing is read ahead."""
    return f"d{folder}x/" + hashlib.md5(b"%d" % file).hexdigest()[:10].translate(LETTERS)


def content(name: str) -> bytes:
    return hashlib.sha256(name.encode()).hexdigest().encode() * 4


def judge(rows: list[Row], quiet: bool = False) -> tuple[bool, str]:
    faults, figures, of = defaultdict(list), Counter(), defaultdict(list)
    for row in rows:
        of[row["row"]].append(row)
        of[row["row"], row.get("job")].append(row)

    def need(fact: object, promise: str, *evidence: object) -> None:
        fact or faults[promise].append(evidence)

    published = of["published"][0]["files"]
    need(all(published.values()), "published bytes")
    for kind in "broken", "died":
        need(not of[kind], kind, *of[kind][:2])
    need(all(it["ok"] for it in of["settled"]), "recovery")
    need(not any(it["code"] for it in of["loaded"]), "folder loads", of["loaded"])
    outages = [it for it in of["down"] if sum(node[0] == "g" for node in it["nodes"]) > 1]
    for job in of["job"]:
        reads, commands = of["read", job["job"]], of["command", job["job"]]
        served = [it for it in reads if it["status"] == 200]
        puts = [it for it in commands if "put" in it]
        most = 64 * (job["windows"] + sum(it.get("widens", 0) for it in commands))
        figures.update(jobs=1, reads=len(reads), served=len(served))
        need(all(it["right"] for it in served), "served bytes", job)
        need(all(it["status"] != 404 for it in reads), "false absence", job)
        count = job["count"] + sum(it.get("adds", 0) for it in commands if it["code"] in (0, 6))
        need(len(served) <= count, "count", job, len(served))
        by_id = {it["id"]: it for it in of["audit", job["job"]][0]["rows"] if it.get("id")}
        charged = sum(it["served"] + it["forfeited"] + it["outstanding"] for it in by_id.values())
        need(len(served) <= charged, "charge", job, len(served), charged)
        for cap in (it for row in commands if row.get("final") for it in row["value"] or []):
            parts = "free", "delegated", "outstanding", "served", "forfeited", "returned"
            need(cap["granted"] == sum(cap[it] for it in parts), "sum", cap)
            need(cap["outstanding"] == 0, "stranded units", job, cap)
        endings = [it for it in commands if "ends" in it]
        for end in (it for it in endings if it["value"]):
            late = [it for it in served if it["sent"] > end["t"] and it["device"] in end["ends"]]
            worst = max(Counter(it["device"] for it in late).values(), default=0)
            figures.update(receipts=1)
            figures["worst leak"] = max(figures["worst leak"], worst)
            need(len(late) <= end["value"]["outstanding"], "receipt", job, end, len(late))
            need(worst <= most * (1 + sum("renews" in it for it in commands)), "leak", job, end)
            for put in (it for it in puts if it["sent"] > end["t"] and it["device"] in end["ends"]):
                need(put["code"] and put["put"] not in published, "late write", end, put)
        for put in (it for it in puts if it["code"] == 0):
            figures.update(files=1)
            need(put["put"] in published, "lost write", put)
        # A probe is repeated while it exits with 6.
        probes = {(it["device"], it["words"][1]): it for it in commands if it.get("probe")}
        for probe in probes.values() if endings else ():
            figures.update(probes=1)
            need(probe["code"] == 4 or not endings[-1]["value"], "revocation stays", probe)
        # A refusal as revoked needs a command that ends or renews this reader's capability.
        for read in (it for it in reads if it["status"] in (403, 410) and "revoked" in it["said"]):
            causes = [it for it in endings if read["device"] in it["ends"]]
            causes += [it for it in commands if it.get("renews") and job["kind"] != "link"]
            need(any(it["sent"] < read["t"] for it in causes), "false revocation", job, read)
        for outage in outages:
            inside = (it for it in served if outage["since"] < it["sent"] and it["t"] < outage["t"])
            worst = max(Counter(it["device"] for it in inside).values(), default=0)
            figures["most with no majority"] = max(figures["most with no majority"], worst)
            need(
                worst <= most * (1 + sum("renews" in it for it in commands)),
                "reads with no majority",
                job,
                outage,
            )
    for outage in outages:
        for row in (it for it in of["command"] if "ends" in it and it["value"]):
            need(
                not outage["since"] < row["sent"] < row["t"] < outage["t"],
                "receipt with no majority",
                row,
            )
    figures.update(faults=len(of["fault"]), outages=len(outages), abandoned=len(of["abandoned"]))
    for promise, cases in faults.items():
        quiet or print(promise, len(cases), str(cases[0])[:1500])
    return not faults, f"{sorted(faults)} {dict(figures)}"


def doctor(rows: list[Row]) -> None:
    """Plants faults in a record. Each must be named."""
    end = next(it for it in rows if "ends" in it and it["value"])
    read = {"row": "read", "job": end["job"], "device": end["ends"][0], "status": 200, "said": "",
            "right": True, "sent": end["t"] + 1, "t": end["t"] + 2}  # fmt: skip
    late = [read] * (end["value"]["outstanding"] + 1)
    probe = {
        "row": "command",
        "job": end["job"],
        "probe": True,
        "code": 0,
        "device": "x",
        "words": "xx",
    }
    put = {"row": "command", "job": end["job"], "put": "lost", "code": 0, "sent": 0}
    for promise, more in [("receipt", late), ("leak", [read] * 5000), ("served bytes", [read | {"right": False}]),
                          ("revocation stays", [probe]), ("lost write", [put]), ("count", [read] * 1_010_000)]:  # fmt: skip
        print(promise, repr(promise) in judge(copy.copy(rows) + more, quiet=True)[1].split("{")[0])


if __name__ == "__main__":
    record = [json.loads(line) for line in open(sys.argv[1])]
    doctor(record) if "--doctor" in sys.argv else print(judge(record)[1])
