# A receiver that stops cleanly in an outage forfeits writes

Area: counts. State: open.

## Found by

An independent tester of the core.

## How it showed

A receiver stops hearing the grantors during a `put`, and gets SIGTERM. The write grant then forfeits up to about 250 units, as after a crash.

SIGTERM is promised to give a peer's units back, and [clean-stop-in-an-outage-forfeits](clean-stop-in-an-outage-forfeits.md) is called fixed. Nine of the script's 12 stops forfeited 109 to 251 units. With paused grantors, two of five stops lost that many, and the other three lost one unit. Reads forfeited nothing in over 30 such stops. In release 0.6 too: yes.

## Cause

By reading: `Peer::stop` sends `EndRun` even if the run is not settled. The grantors get it, at once or when they wake, and `end_run` forfeits a refill that the peer never heard of. The batches in `farewell.json` would renounce that refill, but they come after the run has ended. Why reads were spared is not traced.

The single unit has another cause: those batches report one unit as neither served nor returned. The receiver probably still holds it when they are made.

## Fix

None has been tried.

## Test

`scripts/known-bugs/grantors/stopped-receiver-forfeits-writes.py` is expected to fail.
