# After a restore, an old ignore file replaced the share's

Area: restore. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

The backup had a rule for `*.bid`, and its owner had shared again. A second owner with an older `.countdownignore` ran `share --path`, and a bid became readable.

## Cause

A home's first `share` in a restored group went by its own texts alone. The ledger's were passed over, since a backup may name one that the home has forgotten.

## Fix

Both count. A home keeps the hashes of the texts that its present ones cover, so only a text that it never knew is refused, as it is without a restore. The publisher of the newest version knew them all.

## Test

`restore::an_older_ignore_file_does_not_replace_the_one_that_a_backup_has` in `tests/cli`.
