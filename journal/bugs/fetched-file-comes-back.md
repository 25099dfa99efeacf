# A file that was taken back returned from a folder that had fetched it

Area: publishing. State: fixed.

**The fix below was replaced by [traces in the ledger](../a-folders-record.md#must-the-share-record-each-paths-last-change).** They also end what is listed as still open: see
`reverts::what_was_taken_back_in_pruned_versions_does_not_return_from_a_copy_by_hand`.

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

## Pruned versions

A version that was pruned, or that no running peer holds, cannot be searched. A change is then withheld and named if all of this holds:

| Condition | Spares |
|---|---|
| The share has another owner, and the file's folder is no longer the very one that this device published. Each device salts its folders, so that needs no clock | A sole owner, and owners of separate folders |
| The file was made on this disk after its date, as by `get`, `rsync -a` or `cp -a`. Or a version that this device mirrored and has deleted had those bytes under that name | What was saved here |
| That date is from before the version ended | Later work |
| `--path` does not name the file | Owners of separate files in one folder |

An owner that has published becomes a mirror when another does. Before its mirror deletes a version, it notes 8 bytes for each file in the folders that another device made and only deleted versions have, up to 8 MiB.
That catches a plain `cp`, also over another file: `reverts::a_mirror_knows_a_file_of_a_pruned_version_though_it_was_copied_without_its_date`.

The cost: an owner's own delivery with an old date can be refused once after a `prune`. A `touch` or `--path` is the way through.
The tests are `reverts::a_copy_of_what_may_have_been_taken_back_in_pruned_versions_is_withheld` and `a_prune_does_not_put_in_doubt_what_is_copied_into_an_owners_own_folder`.

The device's own folders were first noted too. A run that was refused leaves its version in the library, so after a `prune` an owner was refused its own new files. The random show of several owners met that in one of 15 seeds.

## Still open

A deletion looks like the owner's own work. So does a file that was copied without its date, if the device never mirrored the version or the copy was made after that ended.
For a version that it never had, the device and the group are in the very same state whether its owner copied the file or made it. Only refusing both would do.
That was worked through: any whole `share` of another owner can change a folder, so owners would be refused their own shots after a `prune`, which the random show forbids.
`sharing/pruned-file-comes-back` shows it.
