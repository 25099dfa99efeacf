# Clean stop in an outage forfeits

Area: counts. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A site is shut down with SIGTERM, the grantors first. After 30 reads of 100, only 35 to 41 are left.

## Cause

The peer's last totals ended with its process, so its next start forfeited the units as after a kill.

## Fix

A peer whose stop is not confirmed keeps its last batches in `farewell.json` in its home. Its next start sends them before it registers. The script then had 70 free and none forfeited.

The batches renounce, so any later leader can take them, and to the ledger they are messages that were long on their way. So neither the log nor the models change. Putting the totals into `StartRun` would have needed a new rule of replay, and another for the advances that the run must claim.
The file is written only after the run has stopped serving, so an old copy of it can free no unit that was spent. The simulation's peers now use it, and send it again at later starts.

A start waits up to 24 s for each batch if the grantors answer but commit nothing, and then forfeits as before.

## Test

`a_peer_that_stops_cleanly_after_its_grantors_forfeits_nothing` in `tests/cli/faults.rs`.
