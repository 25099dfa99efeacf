"""The checks of counted writes. A `sight` is what one look at a folder or a version found."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from judge import WINDOW, Record
from reason_judge import RECOVERY, Causes
from writers import A_VERSION, EXHAUSTED, FOLDER, GRAIN, KILLED, NO_SUCH_PATH, REVOKED, UNAVAILABLE

MIB = 1 << 20
RECEIVER = 0


def confirmed(record: Record) -> list[dict]:
    return [it for it in record.lines["put"] if it["code"] == 0]


def landed(record: Record) -> dict[str, set[tuple[str, str]]]:
    """For each capability, every name and content that was ever seen or confirmed in its path."""
    caps = {it["path"]: it["cap"] for it in record.lines["write_issue"]}
    lines, found = record.lines["sight"] + confirmed(record), defaultdict(set)
    slates = {it for line in record.lines["slate"] for it in line["files"].items()}
    for name, content in {it for line in lines for it in line["files"].items()} - slates:
        found[caps.get("/".join(name.split("/")[:2]))].add((name, content))
    return found


def cost(content: str) -> int:
    return 1 if content == FOLDER else 1 + (int(content.split(":")[0]) + MIB - 1) // MIB


def leaks(record: Record) -> Iterator[tuple[dict, int]]:
    """Each receipt. A first one also comes with the number of files that were staged after it."""
    yield from ((line, 0) for line in record.lines["write_revoke"])
    yield from ((line, line["names"]) for line in record.lines["write_leak"])


def confirmed_files_stay(record: Record) -> Iterator[str]:
    """From exit 0 on, a path has that file, or a later one. A job puts one at a time."""
    puts = defaultdict(list)
    for put in record.lines["put"]:
        for name in put["files"]:
            puts[name].append(put)
    within = defaultdict(list)
    for name in puts:
        for depth in range(name.count("/") + 1):
            within["/".join(name.split("/")[:depth])].append(name)
    for sight in (it for it in record.lines["sight"] if it["is_current"]):
        for name in within[sight["path"]]:
            done = [it for it in puts[name] if it["code"] == 0 and it["end"] < sight["start"]]
            since = (it["files"][name] for it in puts[name] if it["start"] >= done[-1]["start"])
            if done and (found := sight["files"].get(name)) not in since:
                yield f"{sight['place']} had {found} for the confirmed {name} at {sight['start']}"


def only_whole_files_show(record: Record) -> Iterator[str]:
    """In the receiver's folder, at a mirror or in a version."""
    lines = record.lines["send"] + record.lines["slate"]
    sent = {it for line in lines for it in line["files"].items()}
    for issue in record.lines["write_issue"]:
        sent |= {(issue["path"], FOLDER), (issue["path"].split("/")[0], FOLDER)}
    for sight in record.lines["sight"]:
        for name, content in sight["files"].items() - sent:
            yield f"{sight['place']} had {content} at {name}, which nobody sent"


def deliveries_are_whole(record: Record) -> Iterator[str]:
    """A version that has one file of a put has each other one too, or that of a later put."""
    first_put, contents = {}, defaultdict(list)
    for put in record.lines["send"]:
        for name, content in put["files"].items():
            contents[name].append((put["at"], content))
            # Only bytes tell one put from another.
            if content != FOLDER and not content.startswith("0:"):
                first_put.setdefault((name, content), put)
    for sight in record.lines["sight"]:
        if sight["place"] == A_VERSION and sight["is_current"]:
            puts = {id(it): it for file in sight["files"].items() if (it := first_put.get(file))}
            for put in puts.values():
                for name in put["files"]:
                    since = (content for at, content in contents[name] if at >= put["at"])
                    if sight["files"].get(name) not in since:
                        yield f"a version had part of a put, but not its {name}"


def versions_add_up(record: Record) -> Iterator[str]:
    """Looks meet only some versions, but `versions` has the totals of many. No writer deletes."""
    for line in record.lines["write_versions"]:
        known = [it for it in line["versions"] if it["number"] is not None]
        for old, new in pairwise(sorted(known, key=lambda it: it["number"])):
            if new["files"] < old["files"] or new["bytes"] % GRAIN:
                yield f"{new} follows {old}"


def write_counts_hold(record: Record) -> Iterator[str]:
    """Promise 3: what has landed costs no more than the count, nor than the group has charged."""
    costs = {cap: sum(cost(it) for _, it in files) for cap, files in landed(record).items()}
    for line in record.lines["write_issue"]:
        if (units := costs.get(line["cap"], 0)) > line["writes"]:
            yield f"{line['cap']} wrote for {units} units, of a count of {line['writes']}"
    for view in record.lines["write_tree"]:
        charged = view["served"] + view["forfeited"] + view["outstanding"]
        if (units := costs.get(view["id"], 0)) > charged:
            yield f"{view['id']} wrote for {units} units, and was charged {charged}"


def write_leaks_are_bounded(record: Record) -> Iterator[str]:
    """Promise 2."""
    for line, names in leaks(record):
        if not names <= line["outstanding"] <= WINDOW:
            yield f"{line['cap']} staged {names} files after a receipt for {line['outstanding']}"


def nothing_is_committed_after_a_receipt(record: Record) -> Iterator[str]:
    """A file that ever has its name was committed, and so was staged or named at the receipt.

    And no version that is later than the receipt has a delivery under that capability.
    """
    for line in record.lines["newest_after_receipt"]:
        for row in (row for it in record.lines["deliveries"] for row in it["rows"]):
            # A team's member delivers under a leaf of its own, so the job's path counts too.
            is_its = row["capability"] == line["cap"] or row["path"] == line["path"]
            if is_its and row["number"] > line["number"]:
                yield f"{line['cap']} made version {row['number']} after its receipt"
    found = landed(record)
    # Folders are not staged. A flood is one delivery, and the loop above has judged its version.
    delivered = {row["capability"] for it in record.lines["deliveries"] for row in it["rows"]}
    delivered &= {it["cap"] for it in record.lines["flood"]}
    for line in record.lines["write_revoke"]:
        files = (it for it in found[line["cap"]] if it[1] != FOLDER or line["cap"] not in delivered)
        names = {name for name, _ in files if name.count("/") > 1}
        for name in names - set(line["names"]):
            yield f"{line['cap']} made {name} after its receipt"


def nothing_is_confirmed_without_majority(record: Record) -> Iterator[str]:
    for outage in (it for it in record.lines["no_majority"] if RECEIVER in it["peers"]):
        for put in confirmed(record):
            if outage["start"] < put["start"] and put["end"] < outage["end"]:
                yield f"a put under {put['cap']} was confirmed without a majority"


def mirrors_have_what_was_waited_for(record: Record) -> Iterator[str]:
    for line in record.lines["waited"]:
        if line["lacks"]:
            yield f"{line['node']} lacked {line['lacks']} after `put --wait` under {line['cap']}"


def exports_work(record: Record) -> Iterator[str]:
    """Only a mirror that may be behind can lack a path or some files, and then it says which."""
    for line in record.lines["export"]:
        if line["code"] not in ([0] if line["is_current"] else [0, NO_SUCH_PATH, UNAVAILABLE]):
            yield f"{line['node']} exported with exit {line['code']}: {line['told'].strip()}"


def write_refusals_are_true(record: Record) -> Iterator[str]:
    """Jobs replace only their own files, so no fault may make a name look taken."""
    causes, lines = Causes(record), record.lines
    views = {it["id"]: it for it in lines["write_tree"]}

    def has_cause(put: dict) -> bool:
        if put["code"] == REVOKED:
            asked = lines["ask_to_revoke_writes"]
            return any(it["cap"] == put["cap"] and it["at"] < put["end"] for it in asked)
        if put["code"] == EXHAUSTED:
            view = views.get(put["cap"])
            return not view or view["served"] + view["forfeited"] == view["granted"]
        if put["code"] == UNAVAILABLE:
            spans = ((it["start"], it["at"] + RECOVERY) for it in lines["full_disk"])
            was_full = any(start < put["end"] and put["start"] < end for start, end in spans)
            return was_full or (causes.any_failed(put) and "disk is full" not in put["told"])
        return put["code"] in (0, KILLED)

    for put in lines["put"]:
        if not has_cause(put):
            yield f"{put['cap']} got exit {put['code']} at {put['end']}: {put['told'].strip()}"


def writers_were_at_work(record: Record) -> Iterator[str]:
    """The other checks show nothing unless files arrived, and some flood was cut short."""
    if record.lines["write_issue"] and not confirmed(record):
        yield "no put was confirmed"
    floods = record.lines["flood"]
    if floods and not any(WINDOW < it["before"] < it["names"] for it in floods):
        yield "no revocation came in the middle of a flood"
