#!/usr/bin/env python3
"""Plants bugs in a copy of the source, and fails unless each of them is caught by the simulation.

Usage: testing/sim/plant.py [SEEDS] [BUG...]. $THREADS limits the cores that it uses.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

# For each bug: a file under crates/, a text in it, and its replacement. BUG is true if planted.
BUGS = {
    "vote with an old disk": [
        (
            "grantor/src/recovery/rule.rs",
            "match (empty, vouched, witnessed && current)",
            "match (empty, vouched, (witnessed || BUG) && current)",
        )
    ],
    "trust a home that was left behind": [
        (
            "grantor/src/recovery/starts.rs",
            "if self.newest.get(member) < Some(start) {",
            "if !BUG && self.newest.get(member) < Some(start) {",
        )
    ],
    "wait only for the newest log's voters": [
        (
            "grantor/src/recovery/rule.rs",
            "named.into_values().cloned().collect()",
            "if let Some(newest) = reports.last().filter(|_| BUG) {"
            " let votes = |it: &&Endpoint| newest.voters.contains(&it.device);"
            " return newest.named.iter().filter(votes).cloned().collect() }"
            " named.into_values().cloned().collect()",
        )
    ],
    "wait for a removed member": [
        (
            "grantor/src/recovery/rule.rs",
            "named.remove(removed);",
            "if !BUG { named.remove(removed); }",
        )
    ],
    "acknowledge before the write": [
        (
            "grantor/src/raft/log.rs",
            "self.store.append(encoded, move |result| {",
            "if BUG { flushed.io_completed(Ok(())); self.store.append(encoded, drop);"
            " return Ok(()) } self.store.append(encoded, move |result| {",
        )
    ],
    "no sync": [
        ("storage/src/writer.rs", "self.file.sync()?;", "if !BUG { self.file.sync()?; }"),
    ],
    "64 for each peer": [
        (
            "allocator/src/grants.rs",
            "let allowance = policy::allow(ask);",
            "let ask = if BUG { Ask { window: ask.held, ..ask } } else { ask };"
            " let allowance = policy::allow(ask);",
        ),
        (
            "allocator/src/grants.rs",
            "WINDOW - ask.window - credit",
            "if BUG { WINDOW } else { WINDOW - ask.window - credit }",
        ),
        (
            "allocator/src/policy.rs",
            "fn max_held(others: u64) -> u64 {",
            "fn max_held(others: u64) -> u64 { let others = if BUG { 0 } else { others };",
        ),
        ("ledger/src/credit.rs", "let (is_new, listed)", "if BUG { return; } let (is_new, listed)"),
        (
            "counts/src/counts.rs",
            "let room = WINDOW - self.tree[leaf].counts.window;",
            "let room = if BUG { WINDOW } else { WINDOW - self.tree[leaf].counts.window };",
        ),
        ("ledger/src/check.rs", "ensure!(window <= WINDOW,", "ensure!(BUG || window <= WINDOW,"),
    ],
    "reuse after a restart": [
        (
            "counts/src/counts.rs",
            "Settlement { forfeited, ..Settlement::default() }",
            "if BUG { Settlement { returned: forfeited, ..Settlement::default() } } else"
            " { Settlement { forfeited, ..Settlement::default() } }",
        )
    ],
    "take silence for death": [
        (
            "model/src/command.rs",
            "self.machine == newer.machine",
            "BUG || self.machine == newer.machine",
        ),
    ],
    "let a peer speak for another's run": [
        ("ledger/src/runs.rs", "(is_own && ", "((is_own || BUG) && ")
    ],
    "refill a peer that is not appointed": [
        (
            "ledger/src/rights.rs",
            "!superseded && self.answers_for(share, device)",
            "!superseded && (BUG || self.answers_for(share, device))",
        )
    ],
    "believe any totals": [
        (
            "allocator/src/batches.rs",
            "let (served, returned) = (reported.served, reported.returned);",
            "let (served, returned) = (reported.served, reported.returned);"
            " if BUG { self.draft.log(&Step::Settle { line, served, returned }); }",
        ),
        (
            "counts/src/counts.rs",
            "|| after.settled() > after.granted",
            "|| (!BUG && after.settled() > after.granted)",
        ),
    ],
    "advance uncommitted credit": [
        (
            "allocator/src/advances/mod.rs",
            "credit.saturating_sub(pending)",
            "credit.saturating_sub(if BUG { 0 } else { pending })",
        )
    ],
    "advance before the enrolment commits": [
        (
            "allocator/src/advances/mod.rs",
            "if *entry > *committed",
            "if (*entry > *committed && !BUG)",
        )
    ],
    "book no claims": [
        (
            "allocator/src/advances/mod.rs",
            "book_claims(draft, run, batch);",
            "if !BUG { book_claims(draft, run, batch); }",
        )
    ],
    "book claims without a seal": [
        (
            "allocator/src/advances/seals.rs",
            "u128::from_le_bytes(seal_of(",
            "BUG || u128::from_le_bytes(seal_of(",
        )
    ],
    "seal with a key that is not logged": [
        (
            "allocator/src/advances/seals.rs",
            "self.next.is_none()",
            "{ if BUG { self.in_use = self.draw(); return } self.next.is_none() }",
        )
    ],
    "free orphaned credit at once": [
        (
            "ledger/src/credit.rs",
            "within(&self.credits.enrolled, share, epoch).next().is_none()",
            "(BUG || within(&self.credits.enrolled, share, epoch).next().is_none())",
        )
    ],
    "free a dead witness's credit": [
        ("ledger/src/credit.rs", "if dead && ", "if !BUG && dead && ")
    ],
    "forfeit a live witness's credit": [
        ("ledger/src/credit.rs", "dead && self.owes_claims", "(dead || BUG) && self.owes_claims")
    ],
    "take an old leader's advance": [
        (
            "budget/src/cache.rs",
            "Heard::Stale => return,",
            "Heard::Stale => { if BUG && notice.run == self.run {"
            " notice.advance.iter().for_each(|it| self.take_advance(now, it)); } return }",
        ),
        (
            "link/src/link/mod.rs",
            "FromGrantor::Notice { notice, .. } if is_current",
            "FromGrantor::Notice { notice, .. } if is_current || BUG",
        ),
    ],
    "settle before the reply leaves": [
        (
            "peer/src/session/sending.rs",
            "let mut bytes = self.connection.writer.pending();",
            "if BUG { self.settle(); } let mut bytes = self.connection.writer.pending();",
        )
    ],
    "apply a retry again": [
        (
            "ledger/src/command.rs",
            "self.requests.recall(device, request)",
            "self.requests.recall(device, request).filter(|_| !BUG)",
        )
    ],
    "forget a lost batch": [
        (
            "budget/src/cache.rs",
            "fn report_everything(&mut self, now: Time) {",
            "fn report_everything(&mut self, now: Time) { if BUG { return; }",
        )
    ],
    "follow after a revocation": [
        ("ledger/src/marking.rs", "self.freeze(slot);", "if !BUG { self.freeze(slot); }"),
        (
            "ledger/src/check.rs",
            "self.following_is_sound(),",
            "BUG || self.following_is_sound(),",
        ),
    ],
    "serve versions from before the grant": [
        (
            "ledger/src/following.rs",
            "(replaced_at > self.caps[slot].audit_row)",
            "(BUG || replaced_at > self.caps[slot].audit_row)",
        )
    ],
    "take an older version from a grantor that lags": [
        (
            "wire/src/group/followed.rs",
            "match (all.get(&cap), named) {",
            "match (all.get(&cap), named) {"
            " (Some((_, heard)), Some(named)) if BUG => heard.send_modify(|it| it.newest = named),",
        )
    ],
    "move a fixed handle": [
        (
            "client/src/following.rs",
            "Ok(self.fixed_now().into_owned())",
            "Ok(if BUG { self.clone() } else { self.fixed_now().into_owned() })",
        )
    ],
    "follow only on the first connection": [
        (
            "link/src/link/tend.rs",
            "self.followed.iter().map(",
            "self.followed.iter().filter(|_| !BUG).map(",
        )
    ],
    "sweeps lose their order": [
        (
            "ledger/src/sweep.rs",
            "let (from, to) = if self.replays_format4() {",
            "let (from, to) = if self.replays_format4() || BUG {",
        )
    ],
    "deliver unverified bytes": [
        (
            "content/src/verify.rs",
            "blocks.check(&mut reader)?;",
            "blocks.check(&mut reader).or_else(|bad| if BUG { Ok(()) } else { Err(bad) })?;",
        )
    ],
}


def build(root: Path, bugs: list[str]) -> Path:
    """Builds a copy that has whichever of `bugs` is named by $PLANTED."""
    copy = root / "target/planted"
    copy.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", "HEAD"], cwd=root)
    subprocess.run(["tar", "-x", "-m"], input=archive, cwd=copy, check=True)
    for bug in bugs:
        planted = f'std::env::var("PLANTED").is_ok_and(|bug| bug == "{bug}")'
        for name, old, new in BUGS[bug]:
            file = copy / "crates" / name
            source = file.read_text(encoding="utf-8")
            if source.count(old) != 1:
                sys.exit(f"`{old}` is no longer in {name} exactly once: update this script")
            file.write_text(source.replace(old, new.replace("BUG", planted)), encoding="utf-8")
    command = "cargo build -q --target-dir target -p countdown-sim --example simulate"
    subprocess.run(command.split(), cwd=copy, check=True)
    return copy


def main() -> int:
    seeds = sys.argv[1] if len(sys.argv) > 1 else "400"
    bugs = sys.argv[2:] or list(BUGS)
    copy = build(Path(__file__).resolve().parents[2], bugs)
    simulate = copy / "target/debug/examples/simulate"
    threads = ["--threads", os.environ["THREADS"]] if "THREADS" in os.environ else []
    missed = 0
    for bug in bugs:
        environment = {**os.environ, "PLANTED": bug}
        run = subprocess.run(
            [simulate, "0", seeds, *threads], env=environment, capture_output=True, text=True
        )
        failures = re.findall(r"^seed \d+ failed .*", run.stdout, re.MULTILINE)
        print(f"{bug}: caught by {len(failures)} of {seeds} seeds", flush=True)
        for failure in failures[:3]:
            print("   ", re.sub(r"CapView \{.*\}", "a capability", failure)[:160], flush=True)
        missed += not failures
    return min(missed, 1)


if __name__ == "__main__":
    sys.exit(main())
