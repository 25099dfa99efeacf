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

What is left: a device that can list no version with the link. That is any but the publisher, if no mirror holds such a version and no live capability pins one. Revoke on the publisher, or name the target.

| Way | Against it |
|---|---|
| Exit with 6 | In a share with no mirror, so would each revocation of a deleted shot or of a writer's folder, for ever |
| Let an owner look up any recent version at its publisher | A look-up can read, so it would bring back files that were excluded since |

## Cost

A deleted path that a reader's grant names is sought in up to 16 versions. The command exits with 6 if all peers of such a version are stopped. The grants that name the path, and the targets of the links that still exist, are revoked before that. A path that only a writer's grant names is not sought.

## Why the rest stays

If the publisher is off or lost, no running device knows that the path was a link. It looks like any deleted shot, whose revocation is complete.

While the publisher serves, a fix is possible, and was not built: a new request by which an owner asks it only where a path led in a recent version. That would leave a revocation's reach depending on whether a laptop is on. The spared grant is of a path that still exists, and `revoke --path` of that path ends it.

## Test

`a_deleted_links_last_target_is_revoked_although_a_grant_names_the_link` in `tests/cli/receipts/paths.rs`. `so_it_is_by_a_device_that_can_list_no_version_with_the_link` is expected to fail.
