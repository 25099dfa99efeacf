# A manifest is out of reach while every device that has it is off

Area: mirrors. State: open.

## Found by

An independent tester of the known issues.

## How it showed

A laptop that was not serving published while one of two mirrors was off. The other took the manifest, and was lost before the first came back. Unchanged files then exited 6, until either returned.

## Cause

Only the new manifest says which files are unchanged, and no running device has it.

## Fix

None. The offer now goes to every mirror, so it takes all that were serving to be lost. What could close the rest:

| Option | Why not |
|---|---|
| Publish only once every mirror has the manifest | One mirror that is off would stop all publishing, which is what a second mirror is there to prevent. `share --wait` gives this on request |
| Serve from the earlier version | A reader could get a stale file |
| Keep manifests in the ledger | They have no bound, and grantors would see every name |
| Hand the manifest to other peers too | They would see every name, and can be lost with the mirror just as well |

A second look found no other way. When the read comes, the only devices that were ever sent the manifest are off. Any fix must send it to one more that was running, or not publish. The first only adds one to the number of losses that it takes.

A third look tried to use the ledger's traces of replaced files, which now exist. From them a mirror could tell that a file is unchanged, if under 4,096 were replaced. But a reader verifies each byte against the new root, and only the manifest gives that proof. The reader would have to accept an earlier root on the grantors' word about each path, and traces are for owners only. Listings would still be wrong, as no trace names a new file. That changes what a reader trusts, and was not built.

Nothing is lost: the publisher has the manifest, and the earlier version can still be granted.

## Test

`scripts/known-bugs/sharing/offer-lost-with-its-mirror.py`, an expected failure. `tests/cli/on_demand/offers.rs`, `its_unchanged_files_are_served_and_its_changed_ones_never_from_an_earlier_version` has the mirror come back in time.
