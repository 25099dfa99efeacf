# A second reading of the changed tests

A test or checker that is replaced must be as strict as before. Someone who wrote none of these changes read those from 3954324 to d41c526. Nothing was built or run. Measured figures are the authors'.

Eight changes are milder. None eases a check on revocation, on serving beyond a count, or on wrong bytes.

## Milder

1. **The simulation's bound on empty revoked records** (`max_void_children`). A sliced delegation could leave one set. One that reserves units may now leave one more for each later read of its parent. The allowance goes on growing after the delegation is answered, so a busy parent has almost no bound. A delegation that is undone and repeated without cause would pass. Stopping the count at the answer would mend most of that.
2. **The simulation's excuse for a count of 0** (`may_be_void`). The design does give no units to a record that is revoked between the entries of its delegation. The excuse is wider. It holds if the holder, or an ancestor's holder, was ever named in a revocation, however long before. Such a child could lose its count unseen. It must also be revoked, so no read is at stake.
3. **The simulation's last phase.** It is stricter in the main: probes no longer wait for sweeps. Two things are eased. Sweeps must end only after the probes, so one that stalls until the next command would pass. A holder whose revocation was never answered now waits 5 s before its probe.
4. **The fault audit's judgement of `Exhausted`.** The old check counted served and forfeited units as spent. The new one also counts those still outstanding at the end of the run. A false `Exhausted` passes if the missing units stay stuck at a peer. Only the check of lying mergers demands that none are outstanding. In all else the new judge is stricter: it covers children and top-ups, and every refusal needs a cause.
5. **Unpaid fetches (promise M12).** The bound was 16. It is now 16 and one for each second without a fetch, in docs/shares.md too. So a patient holder can flush a cache without paying. The test is milder than that promise: it allows one for every second of the test, with or without a fetch. A mirror that forgives during fetches would pass, and a slow machine widens the bound. The test gains a check that the holder is served afterwards. The two ways to keep the old bound were not built. *Since mended: [the bound and its test are back](paying-for-misses.md).*
6. **`Ledger::check`, "its credit is stranded".** Any run that the ledger awaits now counts as a claimant, even if its paths do not meet the leaf's. The design needs that when a comparison runs out of steps. The check allows it always, and so trusts the ledger's own choice. Credit that waits for the wrong enrolled run would pass. It would stay in the window until that run claims or dies. *Since made strict again:* the ledger marks the leaves that an entry had no steps left to compare, and only those are excused. A unit test in `check.rs` shows both sides.
7. **`testing/lab/tests/forecast.rs`.** The bound of 1.1 notices a batch failed at 1.1007. It is now 1.29 in the first second and 1.05 after it, or about 1.107 in all. About 0.7% more notices would pass. Release 0.4 also lay on both sides of the old bound.
8. **The client's `a_stream_of_reads_keeps_to_three_of_many_mirrors...`.** While the group answers, it expects all 12 mirrors to be dialed, not 3. That is the new design. In that case the test no longer bounds connections below the number of mirrors. Requests still go to exactly 3. *Since then it allows one dial for each mirror, and a second test allows only twice as many dials as mirrors have failed, and two more. When all 12 fail, no lower bound can hold: the last may be the good one.*

One figure in docs/promises.md is weaker too. Beside a silent peer a leaf gets 14 units for each refill, not 16. So it falls behind at about 17 ms, not 20. In return it takes four silent peers to stop it, not two. Four ledger tests follow, with exact figures. The page's other changes are stronger, or name new limits.

## Changed soundly with the design

| Test | Change |
|---|---|
| The simulation's `revoke` | It also ends known replacements. They may be refused, and must now keep to the receipt |
| `ledger/histories/commands.rs` | A receipt is bounded by the sum over those replacements |
| `ledger/endings` | It is new. Its model changed once: a mirror stays while someone else who asked for it remains, and a former owner's mirrors end. It still compares every capability, both ways |
| `cli/one_version.rs` | Two ranges that got 206 were replaced, as such ranges now get 428. Both refusals are asserted |
| `cli/hosts.rs` | A repeated `init` succeeds, and must name the same group. One with another name is refused |
| `test_following.py` | A folder that changes during a copy arrives whole in the old version, where it raised. Both files' versions are checked |
| `--allow-unmirrored`, in several tests and the fault audit | The assertions are the same. `offers.rs` tests the new refusal. The audit's publisher always gives the option, so it never meets that refusal |
| `cli/owners.rs`, `mirrors.rs`, `restore.rs` | They give `--allow-revert` or `--keep-grants` where that is now needed |
| `cli/own_work.rs`, `receipts.rs`, `true_copies.rs`, `watching.rs`, `living.rs`, `relays.rs` | They expect the new behaviour, as exactly as the old |
| `cli/gateway.rs`, `content/damage.rs` | Rot now keeps the file's time. A plain overwrite is `replaced`, and has its own test |
| `budget/resting.rs`, the ledger's brief routes, the client's long reads | New exact results. A delegation must now work at its first try |
| `ledger/format3.rs`, `state.rs` | The digest and format numbers are those of format 6. Format 4 is still replayed, and now 5 |

## As strict, or stricter

- The fault audit keeps every old doctored record, and has eight more.
- The simulation has one more kind of fault. So an old seed may play another history.
- The recovery search keeps its bounds and planted bugs, and adds homes that move. Its model was only skimmed.
- `scripts/test`, the fuzz targets, the known cycles and the planted bugs check no less.
- Unit tests in source files follow renamed calls, and keep what they assert.
- The rewritten `random_archive` excuses a loss only if the request was taken. Only that part was read.
- The other tests that lost lines changed only imports, helpers and renamed calls.

## Not read

- Tests that are new, and what was only added to old ones, unless named above.
- Changes to a test that was itself new in this range, but for `endings`, `copies/whose.rs` and that part of `random_archive`. So not `restore/later_work.rs`.
- Stored formats and recorded histories.
- The product's code, but for the few functions that these checks call.
