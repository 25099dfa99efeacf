# A file that was taken back returned from a folder that had fetched it

## Found by

An independent tester of publishing.

## How it showed

One owner published a bid and a bad comp, a second fetched them with `get`, and the first took both back. The second then shared a change to another file, and both were published again.

## Cause

The newest version was as the second folder had last published it, so the fetched files looked like its own work.

## Fix

A change that the base allows is looked up in the versions since that base. It is refused if one of them had the path as the folder has it, and other owners then changed that. See [bases](../bases.md).

## Test

`reverts::what_another_owner_took_back_does_not_return_from_a_folder_that_fetched_it` in `tests/cli`.

## Tried and dropped

The record that `get` keeps of a copy would need no listing. But it has no deletions, and knows nothing of a copy that was made from a mirror's tree.

The search first went on past pruned versions. Where a capability had kept an older one, an owner was refused the deletion of its own file, as the version in which it had added that was gone.
The random show of several owners met such a refusal in one of 24 seeds. `reverts::an_owner_may_delete_its_file_after_the_version_that_added_it_was_pruned` shows it.

The search then ended 16 versions back, and for `--path` at the device's last version. It now goes on [as far as the file's age allows](../bases.md#what-a-base-cannot-tell), and past pruned versions
that cannot have been the device's. `reverts::a_file_that_was_taken_back_long_ago_does_not_return` shows it.

## Still open

A version that was pruned, or that no running peer holds, cannot be searched. Nothing then records that the share had those bytes, so the file is like one that its owner made. Refusing every
file that is older than a pruned version would refuse owners' own work after each `prune`. Keeping the hashes of what was pruned needs a new record on every mirror, which was not built.
`sharing/pruned-file-comes-back` shows it.
