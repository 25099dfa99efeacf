"""Every check of a record, and its figures."""

from collections import Counter

import judge
import mirror_judge
import reason_judge
import rolling
import write_judge

CHECKS = [
    judge.revocations_stay,
    judge.leaks_are_bounded,
    judge.counts_hold,
    judge.spent_units_are_charged,
    judge.refused_without_majority,
    judge.bytes_match,
    judge.versions_were_named,
    judge.versions_never_go_back,
    reason_judge.refusals_are_true,
    judge.nothing_crashes,
    judge.checks_were_answered,
    judge.batches_were_merged,
    judge.mergers_lied,
    judge.lies_cost_only_time,
    judge.resting_units_are_not_lost,
    judge.excluded_names_stay_out,
    judge.last_copies_stay,
    mirror_judge.removed_mirrors_are_bounded,
    mirror_judge.removed_mirrors_keep_nothing,
    mirror_judge.honest_mirrors_send_no_bad_bytes,
    mirror_judge.mirrors_cost_only_time,
    mirror_judge.mirrors_were_at_work,
    write_judge.confirmed_files_stay,
    write_judge.only_whole_files_show,
    write_judge.deliveries_are_whole,
    write_judge.versions_add_up,
    write_judge.write_counts_hold,
    write_judge.write_leaks_are_bounded,
    write_judge.nothing_is_committed_after_a_receipt,
    write_judge.nothing_is_confirmed_without_majority,
    write_judge.mirrors_have_what_was_waited_for,
    write_judge.exports_work,
    write_judge.write_refusals_are_true,
    write_judge.writers_were_at_work,
    rolling.upgrades_roll,
]


def figures(record):
    """What the run exercised, and its waits."""
    lines = record.lines
    leaks = [max(record.served_after(line).values(), default=0) for line in lines["revoke"]]
    outages = [max(record.served_during(it).values(), default=0) for it in lines["no_majority"]]
    met = [len(record.under[it["cap"]]) == record.count(it, float("inf")) for it in lines["issue"]]
    waits = sorted((it["end"] - it["start"]) / 1e6 for it in lines["read"]) or [0]
    own_counts = [view for _, view in record.views() if not view["pooled"]]
    faults = ["kill", "pause", "power_off", "cut", "old_disk", "empty_disk"]
    faults += ["add", "remove", "move", "rot", "terminate", "merger_fault", "relay_fault"]
    faults += ["mirror_fault", "dismiss"]
    followed = {it["root"] for it in lines["read"] if it["root"] and it["outcome"] == "Served"}
    lied_waits = [it["end"] - it["start"] for it in record.reads_among_lies()]
    spared = [(it["end"] - it["start"]) // 10**6 for it in mirror_judge.spared_reads(record)]
    rolled = sorted((it["end"] - it["start"]) // 10**6 for it in rolling.steady_reads(record))
    return {
        "served": len(record.served),
        "refused": dict(
            Counter(it["outcome"] for it in lines["read"] if it["outcome"] != "Served")
        ),
        "faults": {kind: len(lines[kind]) for kind in faults},
        "checks_with_no_entries": [line["checks"] for line in lines["checked"]],
        "merged_before_faults": sum(line["batches"] for line in lines["merged"]),
        "liars_appointed": len(lines["appointed"]),
        "lies": dict(Counter(line["lie"] for line in lines["lie"])),
        "reads_among_lies_and_longest_ms": [len(lied_waits), max(lied_waits, default=0) // 10**6],
        "versions_published_and_read": [len(record.places), len(followed)],
        "probes": dict(Counter(it["outcome"] for it in lines["reply"] if "head" in it)),
        "mirror_hits_and_misses": mirror_judge.hits_and_misses(record.served),
        "misses_served_after_receipts": sum(
            it.get("fetched", False) and it["start"] > record.revoked_by(it["cap"])
            for it in record.served
        ),
        "reads_among_failing_mirrors_and_longest_ms": [len(spared), max(spared, default=0)],
        "wrong_replies": dict(Counter(line["lie"] for line in lines["wrong_reply"])),
        "fetches_after_dismissals_and_receipts": [
            [len(mirror_judge.after_dismissal(record, it, lines["fetch"])), it["outstanding"]]
            for it in lines["dismiss"]
        ],
        "steady_reads_of_a_roll_and_longest_ms": [len(rolled), *rolled[-1:]],
        "names_excluded": len(lines["exclude"]),
        "receipts": len(leaks),
        "receipts_followed_by_reads": sum(map(bool, leaks)),
        "worst_leak": max(leaks, default=0),
        "worst_without_majority": max(outages, default=0),
        "counts_met_exactly": sum(met),
        "forfeited": sum(view["forfeited"] for view in own_counts),
        "still_out": sum(view["outstanding"] for view in own_counts),
        "read_ms_p50_p99_max": [round(waits[int((len(waits) - 1) * q)]) for q in (0.5, 0.99, 1)],
        "puts_by_exit_code": dict(Counter(it["code"] for it in lines["put"])),
        "files_confirmed": sum(len(it["files"]) for it in write_judge.confirmed(record)),
        "sights": dict(Counter(it["place"] for it in lines["sight"] if it["is_current"])),
        "versions_of_writers": len(
            {row["number"] for it in lines["write_versions"] for row in it["versions"]}
        ),
        "worst_write_leak": max((names for _, names in write_judge.leaks(record)), default=0),
        "longest_healing_s": round(max((it["seconds"] for it in lines["healed"]), default=0), 1),
    }
