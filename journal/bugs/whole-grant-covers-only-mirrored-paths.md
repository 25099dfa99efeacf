# A grant of a whole share covered only the mirrors' paths

Area: access. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror had one shot of two, a job had published into that shot, and the server was removed. An owner with no copy granted the whole share. The grant named only the mirror's shot, and `get` exited 0 without the other. With a mirror for each folder, the same grant dropped a link and an empty folder beside them.

## Cause

[The fallback](o21-folder-mirrors-do-not-add-up.md) listed what it could, and compared the number of files with the version's. The job could list the whole version, so the numbers agreed. Links and folders were never counted.

## Fix

The version's manifest now decides, by one rule, `Catalog::is_within`: every entry must be shown by the mirrors' paths. An owner without the manifest asks the mirrors, which each have all of it. Otherwise the grant exits 6, and the owner can name the paths. Counting more kinds of entry would not do, as the ledger has only the number of files.

## Test

`mirrors_of_single_folders_do_not_add_up_to_a_share_that_has_anything_else` in `tests/cli/mirror_upkeep/carrying_on.rs`.
