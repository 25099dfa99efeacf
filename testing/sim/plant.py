#!/usr/bin/env python3
"""Plants bugs in a copy of the source, and fails unless the simulation catches each of them."""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "target/planted"
# As many as the tests play on 32 cores. Some bugs show in fewer than one seed of a hundred.
SEEDS = 3200
# What Cargo needs. Linters write their caches elsewhere in the tree, perhaps at the same time.
WORKSPACE = [".cargo", "Cargo.lock", "Cargo.toml", "crates", "scripts", "src", "testing", "tests"]
STORY_TESTS = ["--lib", "--test", "stories"]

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
            "grantor/src/raft/log/writes.rs",
            "self.store.append(encoded, move |result| {",
            "if BUG { flushed.io_completed(Ok(())); self.store.append(encoded, drop);"
            " return Ok(()) } self.store.append(encoded, move |result| {",
        )
    ],
    "acknowledge entries without the hints": [
        (
            "storage/src/flushing.rs",
            "if !queue.changes.is_empty() {",
            "if !queue.changes.is_empty() && !BUG {",
        )
    ],
    "let a sole voter send a change first": [
        (
            "grantor/src/raft/log.rs",
            "if in_force.iter().any(",
            "if !BUG && in_force.iter().any(",
        )
    ],
    "no sync": [
        ("storage/src/writer.rs", "self.file.sync()?;", "if !BUG { self.file.sync()?; }"),
    ],
    "64 for each peer": [
        (
            "allocator/src/grants.rs",
            "let amounts = policy::allow(Ask { want, ..ask });",
            "let ask = if BUG { Ask { window: ask.held, ..ask } } else { ask };"
            " let amounts = policy::allow(Ask { want, ..ask });",
        ),
        (
            "allocator/src/grants.rs",
            "WINDOW - ask.window - credit",
            "if BUG { WINDOW } else { WINDOW - ask.window - credit }",
        ),
        (
            "allocator/src/policy.rs",
            "let room = max_held(window - held,",
            "let room = max_held(if BUG { 0 } else { window - held },",
        ),
        (
            "ledger/src/units/credit.rs",
            "let (is_new, listed)",
            "if BUG { return; } let (is_new, listed)",
        ),
        (
            "counts/src/counts.rs",
            "let room = WINDOW - self.tree[leaf].counts.window;",
            "let room = if BUG { WINDOW } else { WINDOW - self.tree[leaf].counts.window };",
        ),
        (
            "ledger/src/units/places.rs",
            "WINDOW - self.inherited_window(leaf)",
            "if BUG { return WINDOW; } WINDOW - self.inherited_window(leaf)",
        ),
        (
            "ledger/src/ways_in/check.rs",
            "ensure!(window <= WINDOW,",
            "ensure!(BUG || window <= WINDOW,",
        ),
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
        ("ledger/src/units/runs.rs", "(is_own && ", "((is_own || BUG) && ")
    ],
    "refill a peer that is not appointed": [
        (
            "ledger/src/rules/rights.rs",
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
            "ledger/src/units/credit.rs",
            "within(&self.credits.enrolled, share, epoch).next().is_none()",
            "(BUG || within(&self.credits.enrolled, share, epoch).next().is_none())",
        )
    ],
    "free a dead witness's credit": [
        ("ledger/src/units/credit.rs", "if dead && ", "if !BUG && dead && ")
    ],
    "forfeit a live witness's credit": [
        (
            "ledger/src/units/credit.rs",
            "dead && self.owes_claims",
            "(dead || BUG) && self.owes_claims",
        )
    ],
    "take an old leader's advance": [
        (
            "budget/src/cache/hearing.rs",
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
            "ledger/src/ways_in/command.rs",
            "self.requests.recall(device, request)",
            "self.requests.recall(device, request).filter(|_| !BUG)",
        )
    ],
    "forget a lost batch": [
        (
            "budget/src/cache/mod.rs",
            "fn report_again(&mut self, now: Time, lost: Lost) {",
            "fn report_again(&mut self, now: Time, lost: Lost) { if BUG { return; }",
        )
    ],
    "follow after a revocation": [
        (
            "ledger/src/capabilities/marking.rs",
            "self.freeze(slot);",
            "if !BUG { self.freeze(slot); }",
        ),
        (
            "ledger/src/ways_in/check.rs",
            "self.following_is_sound(),",
            "BUG || self.following_is_sound(),",
        ),
    ],
    "serve versions from before the grant": [
        (
            "ledger/src/capabilities/following.rs",
            "(replaced_at > self.caps[self.first_held(slot)].audit_row)",
            "(BUG || replaced_at > self.caps[self.first_held(slot)].audit_row)",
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
            "ledger/src/capabilities/sweep.rs",
            "let (from, to) = if self.replays_format4() {",
            "let (from, to) = if self.replays_format4() || BUG {",
        )
    ],
    "deliver unverified bytes": [
        (
            "content/src/verify.rs",
            "blocks.check_visiting(&mut reader, visit)?;",
            "blocks.check_visiting(&mut reader, visit).or_else(|it| BUG.then_some(()).ok_or(it))?;",
        )
    ],
    "spend a reserve unchecked": [
        (
            "budget/src/account.rs",
            "let limit = self.checked + self.allowance;",
            "let limit = if BUG { u64::MAX } else { self.checked + self.allowance };",
        )
    ],
    "renew a stopped line": [
        (
            "budget/src/checks.rs",
            "stopped.binary_search(line).is_err()",
            "BUG || stopped.binary_search(line).is_err()",
        )
    ],
    "take a declined check for a pass": [
        (
            "budget/src/checks.rs",
            "= answer.stopped else",
            "= answer.stopped.or(BUG.then(Vec::new)) else",
        )
    ],
    "renew to the total at the answer": [
        (
            "budget/src/cache/hearing.rs",
            "account.renew(served)",
            "account.renew(if BUG { u64::MAX } else { served })",
        )
    ],
    "answer a check with no round": [
        (
            "grantor/src/checks/rule.rs",
            "(2 * self.replies.len() > self.voters.len())",
            "(BUG || 2 * self.replies.len() > self.voters.len())",
        )
    ],
    "index no stops": [
        (
            "grantor/src/checks/rule.rs",
            "self.entries.insert(position, stops);",
            "if !BUG { self.entries.insert(position, stops); }",
        )
    ],
    "forget a stop once it is applied": [
        (
            "grantor/src/checks/rule.rs",
            "lines.extend(applied);",
            "if !BUG { lines.extend(applied); }",
        )
    ],
    # The simulation once found these in the product: see journal/simulation.md.
    "never ask again while parked": [
        ("budget/src/pacer.rs", "None => reads_wait.then(", "None => (reads_wait && !BUG).then("),
        ("budget/src/line.rs", "true => need >= totals", "true => !BUG && need >= totals"),
    ],
    "double the wait for a replica": [
        (
            "grantor/src/raft/mod.rs",
            '"25ms 25ms 25ms"',
            '(if BUG { "25ms" } else { "25ms 25ms 25ms" })',
        )
    ],
    "wait long for a dead newcomer": [
        (
            "grantor/src/founding.rs",
            "timeout(ASK_LIMIT, exchange)",
            "timeout(if BUG { 8 * ASK_LIMIT } else { ASK_LIMIT }, exchange)",
        )
    ],
    "drop a second roster": [
        (
            "wire/src/group/memory.rs",
            "FromGrantor::Welcome { roster, position, .. } =>",
            "FromGrantor::Welcome { roster, position, .. } if !BUG =>",
        )
    ],
}

# Few seeds meet these, so each has a story that plays its history step by step.
STORIES = {
    "acknowledge entries without the hints": "a_grantor_that_dies_as_a_moved_one_rejoins",
    "let a sole voter send a change first": "a_sole_voter_that_dies_in_an_addition",
    "take an older version from a grantor that lags": "old_news_that_is_repeated",
    "wait only for the newest log's voters": "two_removed_grantors_and_a_restored_home",
    "take an old leader's advance": "an_advance_that_arrives_after_the_next_leaders_word",
    "renew to the total at the answer": "an_answer_that_comes_after_a_revocation",
    "never ask again while parked": "a_parked_line_whose_push_is_lost_asks_again",
    "double the wait for a replica": "a_grantor_that_was_down_for_long_keeps_up",
    "wait long for a dead newcomer": "a_grantor_is_added_though_it_loses_power",
}


def planted_sources(bugs: list[str]) -> dict[str, str]:
    """Returns the changed files. They have whichever of `bugs` is named by $PLANTED."""
    sources: dict[str, str] = {}
    for bug in bugs:
        is_planted = f'std::env::var("PLANTED").is_ok_and(|bug| bug == "{bug}")'
        for name, old, new in BUGS[bug]:
            path = f"crates/{name}"
            source = sources.get(path) or (ROOT / path).read_text(encoding="utf-8")
            if source.count(old) != 1:
                sys.exit(f"`{old}` is no longer in {path} exactly once: update {sys.argv[0]}")
            sources[path] = source.replace(old, new.replace("BUG", is_planted))
    return sources


def build(sources: dict[str, str]) -> None:
    """Builds the simulation in a copy of the working tree that has these changes."""
    COPY.mkdir(parents=True, exist_ok=True)
    # By content, so that Cargo rebuilds only what has changed.
    copy = ["rsync", "--recursive", "--links", "--checksum", "--delete", "--exclude=__pycache__"]
    copy += [f"--exclude=/{path}" for path in sources]
    subprocess.run([*copy, *WORKSPACE, COPY], cwd=ROOT, check=True)
    for path, source in sources.items():
        file = COPY / path
        if not file.exists() or file.read_text(encoding="utf-8") != source:
            file.write_text(source, encoding="utf-8")
    cargo("build", "--example", "simulate").check_returncode()
    cargo("test", *STORY_TESTS, "--no-run").check_returncode()


def cargo(verb: str, *words: str, bug: str | None = None) -> subprocess.CompletedProcess[str]:
    """Runs Cargo in the copy. With a `bug`, it is planted, and the output is returned."""
    command = ["cargo", verb, "-q", "--locked", "-p", "countdown-sim", "-p", "countdown-budget"]
    environment = os.environ | {"PLANTED": bug or "none", "CARGO_TARGET_DIR": "target"}
    environment |= {"CARGO_INCREMENTAL": "0", "CARGO_PROFILE_DEV_DEBUG": "false"}
    return subprocess.run(
        [*command, *words], cwd=COPY, env=environment, capture_output=bool(bug), text=True
    )


def story_catches(bug: str) -> bool:
    """Whether the bug's story fails with it, and passes without."""
    without, planted = (cargo("test", *STORY_TESTS, STORIES[bug], bug=it) for it in ("none", bug))
    return without.returncode == 0 and " 1 failed" in planted.stdout


def failure(seed: int, bug: str) -> str | None:
    """Plays one seed with `bug` planted, and returns what went wrong."""
    command = [str(COPY / "target/debug/examples/simulate"), str(seed)]
    run = subprocess.run(command, env=os.environ | {"PLANTED": bug}, capture_output=True, text=True)
    found = re.search(r"^seed \d+ failed .*", run.stdout, re.MULTILINE)
    return found and re.sub(r"CapView \{.*\}", "a capability", found[0])[:160]


def search(bugs: list[str], seeds: int, is_counting: bool) -> dict[str, dict[int, str]]:
    """Returns the seeds that catch each bug. Unless counting, a bug is left once it is caught."""
    caught: dict[str, dict[int, str]] = {bug: {} for bug in bugs}

    def play(seed: int, bug: str) -> None:
        if caught[bug] and not is_counting:
            return
        # A seed that fails without the bug too has caught something else.
        if (how := failure(seed, bug)) and not failure(seed, "none"):
            if not caught[bug]:
                print(f"{bug}: {how}", flush=True)
            caught[bug][seed] = how

    with ThreadPoolExecutor(int(os.environ.get("THREADS", len(os.sched_getaffinity(0))))) as pool:
        for played in [pool.submit(play, seed, bug) for seed in range(seeds) for bug in bugs]:
            played.result()
    return caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="$THREADS limits the cores.")
    parser.add_argument("bugs", nargs="*", default=list(BUGS), help="default: all")
    parser.add_argument("--count", type=int, metavar="SEEDS", help="count the catches in so many")
    parser.add_argument("--check", action="store_true", help="only see that each can be planted")
    options = parser.parse_args()
    if unknown := set(options.bugs) - set(BUGS):
        parser.error(f"no bug is called `{unknown.pop()}`")
    sources = planted_sources(list(BUGS))
    if options.check:
        return 0
    build(sources)
    if options.count:
        for bug, failures in search(options.bugs, options.count, is_counting=True).items():
            print(f"{bug}: caught by {len(failures)} of {options.count} seeds")
        return 0
    caught = {bug: story_catches(bug) for bug in options.bugs if bug in STORIES}
    print("".join(f"{bug}: its story fails\n" for bug in caught if caught[bug]), end="", flush=True)
    by_seeds = search([bug for bug in options.bugs if bug not in STORIES], SEEDS, is_counting=False)
    caught |= {bug: bool(failures) for bug, failures in by_seeds.items()}
    missed = [bug for bug in caught if not caught[bug]]
    for bug in missed:
        print(f"{bug}: MISSED")
    print(f"{len(caught) - len(missed)} of {len(caught)} planted bugs were caught")
    return int(bool(missed))


if __name__ == "__main__":
    sys.exit(main())
