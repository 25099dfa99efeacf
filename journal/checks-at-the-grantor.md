# Checks at the grantor

## The problem

A [check](../docs/reserves.md#checks) must hear of every acknowledged stop, with no disk and no leader. [The trial's model](trials-of-standing-lines.md) had the rule, but took a recovery
for one step, and had no groups of five. The rule is now `grantor/src/checks/rule.rs`. [Its packets](packets-of-checks.md) have an entry of their own.

## Choices

| Question | Chosen | Not built, and why |
|---|---|---|
| How does a voter decline? | It replies "all". A membership entry is indexed as "all", and so is a base that it has compacted past | Three kinds of refusal. The asker does the same for each |
| A reply from an older start | That reply stops counting, also if a later one shows it up | Voiding the round, as planned. The argument needs only a majority that accept each other, and a forgotten old home would have spoiled rounds |
| Which thread and link? | Those of the beacons, which never wait for the ledger | The consensus thread, which applies entries |
| Rounds in flight | Up to 64, each given up after 200 ms | One at a time. Between distant grantors a check would wait half a round trip more |
| A silent voter | It is not asked | Asking anyway. It would wake to thousands of questions ahead of its beacons |
| The asker's ledger | Position, voters, runs and stops are copied out after each entry | Trying the ledger's lock in each round, and keeping the last copy if it is taken. Whether a run serves must be as new as the base, which made that subtle |
| A header beside a command of 4 MiB | It becomes "all" | The list. 1,024 stops with a liar's line ids take 20 KiB, and a frame has 16 to spare |

## The models

The trial's one model became three. `reserves` has grants and updates. `checks` has a peer and three grantors' logs. `recovery::rounds` wraps the existing model of recovery,
so it has today's rules for surveys, starts and vouching from the product's own code, and will follow their changes.

A round as steps of its own would have multiplied that model's states. Instead each state notes the replies that would have missed an acknowledged stop at any time since, and
no subset of them may end a real `Round`. That covers every asker, base and timing at once.

| Search | States | In CI |
|---|---|---|
| Checks: a revocation, an election, a restart and a compaction | 1,412,954 | Yes |
| The same with two revocations | 11,432,638 | |
| Two revocations and two elections | 12,897,448 | |
| Rounds of 3: an old disk and two elections | 43,842 | Yes |
| Recovery with no leader, answers one by one | 14,697 | Yes |
| A power cut to all, an old disk and an election | 618,691 | |
| A replacement, with an old disk; with an election | 331,492; 264,859 | Yes |
| A moved home; with a reboot; vouched for | 10,942; 16,721; 9,798 | Yes |
| Rounds of 5: two old disks; two homes left behind | 212,666; 162,152 | Yes |
| Two old disks and a reboot, so no leader | 11,186,427 | |
| Two old disks and a removal | 3,311,186 | |

All hold. No search of five has an election. The 13 planted bugs are found in 3 to 18 steps. One of them was [a real hole](bugs/snapshot-drops-acknowledged-stop.md), and the model also broke its first fix.

Of the trial's 16 bugs, three belong to a design that was dropped, and two are in `reserves`. One is in no model: a peer that takes its allowance from an update that was overtaken.

## Real groups

Most tests in `grantor/tests/group/checks.rs` ask a grantor that gets no entries, so that only its round can know the stop. Each of nine faults, put into the product in turn, failed at least one:
no stops indexed, none after a restart, no memberships, no truncation, replying after compaction, replying while unproven, no starts, a minority, and no applied stops.

The fault audit has the same shape as a round. The cut-off grantor answered 37 to 63 checks after the receipts, and no leaf leaked more than its receipt. That round was not run against a faulty build.
