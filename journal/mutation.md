# Mutating the code that keeps promises 2 and 3

## The problem

At 097e837 two rules of renouncing could be deleted without failing any ordinary test, the simulation or the refill model.

| Rule | Why nothing failed | Now |
|---|---|---|
| A claim first closes a line that was renounced | Its test reported the line in the same batch, which asked for the lost units again | That test sends the claim alone. The model's search for this bug is an ordinary test again, of about a minute on a busy machine |
| A peer takes no advance until its renunciation is logged | In every story the line held nothing, so no advance continued its totals anyway | `an_advance_that_arrives_after_a_renunciation_is_not_taken` |

cargo-mutants deletes no single call, so these two were deleted by hand to check the tests.

## The run

cargo-mutants 27.1.0, on the ledger's `counts.rs`, `steps.rs`, `credit.rs` and `allocator/{dispenser/,grants.rs,batches.rs}`, and on the budget's
`account.rs` and `claims.rs`. Only the quick stories ran: no random history, model or simulation. For one file:

```sh
CARGO_PROFILE_DEV_OPT_LEVEL=0 cargo mutants -p countdown-ledger -f crates/ledger/src/units/credit.rs \
    --test-package countdown-ledger,countdown-budget -- -- --skip histories:: --skip liars:: --skip no_step_breaks
```

| | Mutants | Did not build | Survived their crate's stories | Survive with the new tests and both crates' stories |
|---|---|---|---|---|
| Ledger | 555 | 24 | 96 | 30 |
| Budget | 67 | 2 | 6 | 0 |

Thirty more of the ledger's made a test run past its limit of 30 s, ten times the usual, and count as caught.

The worst gaps were in clamps that only random steps had tried, in which epoch's batches a leader takes, and in claiming an advance that its own
batch had returned. `policies.rs`, `late_claims.rs` and `answers.rs` now have a story for each.

## The survivors

| Where | How many | Change | Why it breaks no promise |
|---|---|---|---|
| `Step::leaf`, `replay` | 4 | Which records are read ahead | Only speed |
| `claims_add_up`, `watches`, `Debug for Keys` | 7 | A check passes more, or prints less | They change no state, and no story has a ledger that is damaged there |
| `report`, `wake_freed`, `is_contended` | 3 | `count() > 0` to `>= 0` | It only skips looking at an empty queue |
| `close_if_renounced` | 1 | `>` to `>=` | At equality it logs the totals that would be logged next |
| `grant`, `add_credit` | 2 | `>` to `>=` | At equality no top-up is needed, and `on_ask` drops committed top-ups again |
| `grant` | 1 | A late advance is also sent when its own entry commits | The same commit tells the total |
| `answer` | 2 | The limit of 2,097,152 lines for a device | A bound on memory. Its test takes 3 GiB and is not ordinary |
| `top_up_credit` | 2 | Logs credit of no units, or beside an earlier leader's | The ledger adds none |
| `wake_freed` | 1 | Wakes a record that was collected | A test was missing, and has since been added: it takes 100,000 revoked records and a parked line. The leader would panic, and add no unit |
| `wake`, `serve_parked` | 6 | Which parked line is tried, or told of no units | Policy: the order of turns and the number of notices |
| `ask` | 1 | A smaller surplus beside credit | Policy: fewer spare units |
