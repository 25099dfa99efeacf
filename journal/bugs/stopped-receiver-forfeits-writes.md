# A receiver that stops cleanly in an outage forfeits writes

Area: counts. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A receiver stops hearing the grantors during a `put`, and gets SIGTERM. The write grant then forfeits up to about 250 units, as after a crash.

SIGTERM is promised to give a peer's units back, and [clean-stop-in-an-outage-forfeits](clean-stop-in-an-outage-forfeits.md) is called fixed. Nine of the script's 12 stops forfeited 109 to 251 units. With paused grantors, two of five stops lost that many, and the other three lost one unit. Reads forfeited nothing in over 30 such stops. In release 0.6 too: yes.

## Cause

A delivery that has its name keeps its unit until it is published, which an outage prevents. A line renounces the refills that it has not heard of only if it holds nothing, so that one unit kept a whole refill on the run. `Peer::stop` then sent `EndRun`, which forfeited both.
Reads were spared because their units end with their connections.

## Fix

A run sends `EndRun` only once the ledger has confirmed that it holds nothing but the units of unfinished operations. Otherwise it leaves its last batches to its next start.
Those batches count each unfinished operation as served, so every line can renounce. They are sent after the old process has ended, and after its announcements have been revoked.

The ledger, the wire and the models are unchanged: to them a peer serves a unit that it had taken, and an `EndRun` is lost.

## Cost

A read that hangs on a disk through such a stop is charged, though nothing was sent.
A peer that stopped in an outage and never starts again can keep units outstanding, as a killed one does. Before, its `EndRun` forfeited them if it got through.

## Rejected

To renounce beside a taken unit would let the ledger count that unit as returned.
To withhold `EndRun` from every unsettled run would let one hung read hold its unit until the next start, beside healthy grantors.

## Test

`a_deaf_run_that_stops_amid_an_operation_*` and `a_run_that_is_heard_may_end_though_an_operation_is_stuck` in `crates/budget/tests/stories/losses.rs`, against the real ledger.
`a_receiver_that_stops_cleanly_amid_a_delivery_and_an_outage_forfeits_nothing` in `tests/cli/writes/faults.rs`.
