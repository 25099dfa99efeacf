# A silent peer with old versions holds up `revoke --path`

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

Grants pin 100 earlier versions, which only a silent peer holds. `revoke --path LINK` leaves the grants of the link's latest target live for 24 s, though the publisher knows that target. For a plain folder it revokes at once, but then waits 24 s and exits 6.

The brief: access must die fast. Before 8a9b25d7 the link took 5 s, and the folder exited 0 in 0.4 s. In release 0.6 too: no.

## Cause

`revoke_paths` acts on the latest targets only after `Lookup::search` has tried every pinned version. That goes on after a failure, at about 3 s for each 16 versions, and now runs for paths with no link too.

## Fix

The grants of the latest targets are revoked before any pinned version is looked up.

## Test

`a_links_latest_target_is_revoked_before_any_pinned_version_is_looked_up` in `tests/cli/receipts/paths.rs`. It checks the order in the audit trail, and no time.

## Cost

The command itself still waits as long, and exits with 6, also for a plain folder. That folder may be a link in a version that only the silent peer has. Stopping at the first failure would spare grants of versions that other peers can list.
