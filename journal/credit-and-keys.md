# Whose credit a failure costs, and who can seal

## The problems

A check of 097e837 found three faults around [advances](advances.md). Each is now a test that fails there.

| Fault | Test |
|---|---|
| The seal's key never changed, and a claim was booked for any share. With a key from a backup, a member freed an honest peer's units: a receipt of 0, with 40 out | `seals.rs` |
| A peer that died with the leader cost up to 48 units to every busy leaf of a share, also outside its appointment, and also long after its dismissal | `partial_mirrors.rs` |
| Each batch of a removed device made a commit | `runs.rs` |

## Keys

A successor must check a seal, so whoever has the log can make one. The question is only for how long.

| Option | Why not |
|---|---|
| A key for each epoch | An epoch can last months. A backup, or a grantor that was removed in it, has that key |
| A new epoch at each removal and backup | A copied disk is neither |
| Signatures, with only the public key in the log | No disk could forge one, but the target has 220,000 batches a second to sign. Not tried |
| Keys from a secret in the leader's memory, replaced at each look for idle credit | Built. It needs no new timer, and no rule for removals or backups |

The leader seals with a key once that has committed, and logs the next only then. So whatever was sealed with one key is earlier in
the log than the next key but one, and the ledger needs only the last two. The dispenser model finds a lost claim if either condition is left out.
A first enrolment starts with a fresh key, so an idle group logs none.

A claim is also booked only for a leaf that the run was enrolled for. What is left: a fallen epoch's last two keys stay in the ledger until
its peers have claimed. An appointed peer that withholds its claim, and reads a grantor's disk in that time, can take the credit of its
own paths before a silent honest peer claims it.

## Paths

An enrolment now keeps the appointment that the run had, and ends when that changes. The leader advances only where it meets the leaf's
paths. Other reads at that peer go through the log.

A leaf's old credit is freed when no run that meets it is left. Looking at every leaf for every claim would take two million comparisons at the
target. So each leaf waits for one such run, and looks for another only when that one has claimed.

`time-ledger`, with 2,000 leaves that each hop over 40 of 1,000 peers. The machine was busy, so the first two rows are instructions, counted by callgrind.

| | 097e837 | Now |
|---|---|---|
| A report, when peers mirror the whole share | 3,250 | 3,180 |
| A report, when each mirrors 200 of 5,000 folders | 3,250 | 3,340, and one more look-up that can miss the cache |
| A new epoch, with such mirrors | Under 0.1 ms | 28 to 42 ms |
| All 1,000 claims, at the leader and a replica together | 3 to 6 ms | 200 to 300 ms |

The results of comparisons were first kept with the leaf, sorted by run, and had to be invalidated. With the enrolment they need not be, since its paths never change.

## `--passes`

It added at most 16 reads, so that it would not pay for a second copy. One failure can forfeit the window of 64. A job of fewer reads
wastes at most one less than it has, so that is what it now gets. The price is that one pass of a small scope nearly pays for two.

## A stopped run

A superseded run never gets units again, from any leader, so its answers need no proof that the leader is in office. They wait for earlier entries, and
make one only if they settle units. The first version therefore kept no sequence for such a run. The random histories then took an overtaken
batch for a new one, and the refill model never ended. The leader now keeps that sequence in memory.

## One queue

Lines that waited for a window stood in a list for each leaf, and those that waited for a count in a queue. Both now stand in one queue, by what they wait for.
