# `revoke --path` of a deleted link spares a following grant of its last target

Area: access. State: open.

## Found by

An independent tester of the core, as a lead.

## How it showed

One grant names a link, and another follows its target. The link is deleted, and `revoke --share --path` of it exits with 0. The second grant reads on. Without the first grant, the second is revoked.

## Cause

A path that a grant names is no typo, so the search of earlier versions stopped there.

## Fix

In part. The search goes on until it finds the path, also in versions that only a capability pins.

If no version that it can list has the path, it asks each serving owner where the path led in the 15 versions before the newest. The answer has paths and no files. Two owners may name two targets, and both are revoked.

What is left: every owner that has a version with the link is off, and no mirror holds one. Revoke on the publisher, or name the target.

| Way | Against it |
|---|---|
| Exit with 6 | In a share with no mirror, so would each revocation of a deleted shot or of a writer's folder, for ever |
| Let an owner look up any recent version at its publisher | A look-up can read, so it would bring back files that were excluded since |

## Cost

A deleted path that a reader's grant names is sought in up to 16 versions. The command exits with 6 if all peers of such a version are stopped. The grants that name the path, and the targets of the links that still exist, are revoked before that. A path that only a writer's grant names is not sought.

## Why the rest stays

If the publisher is off or lost, no running device knows that the path was a link. It looks like any deleted shot, whose revocation is complete.

The spared grant is of a path that still exists, and `revoke --path` of that path ends it.

## Test

`a_deleted_links_last_target_is_revoked_although_a_grant_names_the_link` in `tests/cli/receipts/paths.rs`. `the_publisher_tells_where_deleted_frames_and_their_folders_led` has frames. `so_it_is_if_no_running_device_has_a_version_with_the_link` is expected to fail.
