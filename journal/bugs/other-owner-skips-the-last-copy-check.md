# Another owner's `unshare` or `prune` skipped the check for a last copy

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A server was lost, and its only mirror published one file. `unshare` on an administrator's device exited 0, though that mirror's store had the last copy. Once the name was used again, a plain `prune` deleted the files. In the same setting, `prune --keep 1` ended the last whole version. The mirror's own device was refused, as it should be.

## Cause

The ledger lists no publisher among the mirrors. With no mirror, the check asked only whether the device that ran it had a store. `prune` also left the publisher's store out when there were other mirrors, such as one of a single folder.

## Fix

A share's view now has the latest version that its publisher holds as a mirror. `prune` judges that store by the same rule as each mirror's. `unshare` needs a copy if the ledger knows of such a version, or if the publisher says that its store has files.

Asking only the publisher was the first idea. It fails when that is off, or its store's disk is away. Refusing whenever the publisher is silent would refuse every unmirrored share whose laptop is closed.

## Test

`pruning::last_copies::no_owner_takes_the_last_copy_from_a_mirror_that_has_become_the_publisher` in `tests/cli`.

## Limits

If a publisher is off and never completed a version as a mirror, another owner's `unshare` does not know of the files that it had fetched.
