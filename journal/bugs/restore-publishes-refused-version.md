# After a restore, `serve` published a version that had been refused

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`share` exited 6 with "nothing was published", and the owner then excluded a file. After a restore from a current backup, a holder read that file.

## Cause

`share` serves a version before it publishes it. `serve` took any newest version that the group did not know for later work.

## Fix

It confirms no version whose publication the home has never seen succeed. The share then stays unconfirmed until it is shared again.

## Test

`a_version_that_was_refused_is_not_published_after_a_restore` in `tests/cli/restore/identity.rs`.
