# A dismissed mirror could serve its whole reserve

Area: counts. State: fixed.

## Found by

[The eighth audit](../eighth-audit.md#what-failed). A mirror that reached only a lagging grantor served 597 more reads of one leaf after its dismissal. Release 0.5 allowed 64.

## Cause

A dismissal frees no unit before the peer reports, so it stopped no line, and checks went on renewing the allowances.

## Fix

After any step that changes appointments, the ledger stops each line with a reserve that its run may hold no more. That also covers receivers and former owners.
It goes through each run's lines once for the whole step, as one removal can end thousands of appointments.

## Test

`a_peer_that_checks_but_misses_its_dismissal_serves_at_most_a_window_until_it_is_back`, in `crates/budget/tests/stories/reserves.rs`.
