# One damaged record of a few bytes stopped a mirror

Area: mirrors. State: fixed.

## Found by

An independent reviewer of assumptions about libraries and the kernel.

## How it showed

With `bound/N-newest` or `sponsors.json` empty, a mirror copied no further version. With one share's file in `titles` empty, `serve` did not start.

## Cause

Each error was passed on to the whole attempt, or process.

## Fix

The pointer counts as absent and is written anew. The sponsors are made again from the appointments. A title is the only record of whose files a store has, and taking it for absent after a restore could serve them under another owner's share. So it is kept twice, and so is `copies.json`, the list of adopted folders.

If both copies of that list are damaged, the mirror says so and copies the files into its store. A title is made again from the ledger if the share was in a backup, or the group shows no sign of a restore. Otherwise the name may have passed to another owner, so nothing of it is served and its copy is set aside.

## Test

`a_small_record_that_is_damaged_is_made_again` and `a_mirror_carries_on_without_either_copy_of_its_own_records` in `tests/cli/mirror_upkeep/carrying_on.rs`, and `a_mirror_that_has_lost_its_record_of_a_lost_shares_owner_serves_none_of_it` in `tests/cli/restore/identity.rs`.

## Limits

A group restored from a backup with no share shows no sign of it. Without the list, a folder that release 0.4 had let a mirror adopt inside its own store is no longer spared by `prune`. After `sponsors.json` is made again, the copies of ended appointments no longer count towards `--bytes`.
