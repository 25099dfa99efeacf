# A mirror that was added again had lost its earlier versions

Area: mirrors. State: fixed.

## Found by

An independent tester of owners, mirrors and publishing. One of the core had seen `versions` show 0 mirrors for a version that the mirror served.

## How it showed

The co-owner that had added the only mirror was removed, and the other owner added that mirror again at once. `grant --version 2` was refused, and `prune --keep 16` deleted the versions that had left the ledger's recent list. `mirror remove` and `mirror add` did the same.

## Cause

A dismissal made the ledger forget what the mirror held, though the files stay on its disk. The mirror reports only on the newest version.

## Fix

The ledger keeps a dismissed mirror's versions, with one mark that stops them all from counting. The mark goes when the mirror, appointed again, ends its first attempt, in which it has reported those that it lacks. `prune` drops them as any others. Logs of earlier formats replay as they did.

## Cost

The ledger holds a dismissed mirror's versions until they are pruned, the share ends or the device is removed. Versions that an earlier release has forgotten stay forgotten.

## Tried and dropped

Marking each version as damaged would make one entry of the log as long as the share's history, and have the mirror hash all of it. Counting them at once would grant versions of a store that its user had deleted.

## Test

`a_mirror_that_is_added_again_counts_for_the_earlier_versions_that_it_still_has` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
