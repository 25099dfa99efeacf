# Two tests of the grantor that were said to fail when starved

The second test has since [moved to the paused clock](old-grantors.md#the-starved-test). The missing comparisons have been [traced and mended](trying-the-upgrade.md#marks-without-end).

All runs were of a debug build, pinned with `taskset`, on a machine whose load was 200 to 750. Neither question is closed.

## `mergers_are_back_at_work_two_seconds_after_an_overload`

It did not fail: 18 runs of 18 passed with six copies on one core, and 116 of 116 with eight copies on four. It runs on a paused clock. The only reading of the real clock that I found in the grantor's
timing is in `surveys.rs`, for queries that this test does not make. So starvation is probably not what made it [fail once](what-the-fixes-cost.md). Nothing was changed.

## `a_replica_whose_snapshot_was_taken_among_several_sweeps_works_after_a_restart`

| Copies on one core | Overloaded | No majority | No comparison in 60 s | No holder named | Still running at the limit |
|---|---|---|---|---|---|
| 4, before | 0 | 0 | 0 | 0 | 4, at 600 s |
| 12, before | 8 | 1 | 0 | 0 | 3, at 420 s |
| 12, after the first change below | 5 | 0 | 3 | 1 | 3, at 720 s |

With 12 copies, three grantors and their client share a twelfth of a core.

- **A simulated drive hashed the ledger on the runtime's two workers.** The test asks for a digest every second, and each took up to 4 s, so consensus stood still meanwhile. A real disk has a thread for such
  work, and the simulated one now leaves the workers free too. I expected that to be the whole cause. It only put off the first failure, from 91 s to 204 s.
- **The test read the room in the log twice**, and a late write between the two made a grant to nobody. It now reads it once. The starved runs were not repeated after that.
- **Commands are still refused as overloaded.** Three hashes of 10 s run without a break, and storing an entry takes up to 1 s. A call has 6 s unless its slices commit, so that is probably the documented limit at work.
  I did not find out whether a grant or one of the eight revocations is refused.
- **The missing comparisons were not traced.** A replica that starts asks for a mark every 2 s until one commits within 1 s, and each replica hashes only the latest mark. Starved replicas may
  therefore never hash the same one.

Repeating refused commands, or hashing less often, would ease the test. The sound way is to put it on the paused clock, whose harness cannot yet restart a grantor.
