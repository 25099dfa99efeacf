# A silent peer with old versions holds up `revoke --path`

Area: access. State: open.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

Grants pin 100 earlier versions, which only a silent peer holds. `revoke --path LINK` leaves the grants of the link's latest target live for 24 s, though the publisher knows that target. For a plain folder it revokes at once, but then waits 24 s and exits 6.

The brief: access must die fast. Before 8a9b25d7 the link took 5 s, and the folder exited 0 in 0.4 s. In release 0.6 too: no.

## Cause

`revoke_paths` acts on the latest targets only after `Lookup::search` has tried every pinned version. That goes on after a failure, at about 3 s for each 16 versions, and now runs for paths with no link too.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/silent-peer-delays-a-revocation.py` is expected to fail.
