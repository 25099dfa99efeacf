# `revoke --path` of a deleted link spares a following grant of its last target

Area: access. State: fixed.

## Found by

An independent tester of the core, as a lead.

## How it showed

One grant names a link, and another follows its target. The link is deleted, and `revoke --share --path` of it exits with 0. The second grant reads on. Without the first grant, the second is revoked.

## Cause

A path that a grant names is no typo, so the search of earlier versions stopped there.

## Fix

The search goes on until it finds the path, also in versions that only a capability pins.

If no version that it can list has the path, it asks each serving owner where the path led in the 15 versions before the newest. The answer has paths and no files. Two owners may name two targets, and both are revoked.

If those owners were off too, no running device knew that the path had been a link, and it looked like any deleted shot. So a version that deletes a link now leaves two traces with the group: one of its path, and one of its sequence. If a path has such a trace, and the link's last version can be neither listed nor asked about, the command revokes the rest and exits with 6. It names the owner to start. Administrators may now ask for traces, as they can list any version.

| Way | Against it |
|---|---|
| Exit with 6 with no trace | In a share with no mirror, so would each revocation of a deleted shot or of a writer's folder, for ever |
| Keep the link's target in the ledger | It would revoke at once, but a farm of links would put its paths on every grantor |
| Let an owner look up any recent version at its publisher | A look-up can read, so it would bring back files that were excluded since |

## Cost

A deleted path that a reader's grant names is sought in up to 16 versions. The command exits with 6 if all peers of such a version are stopped. The grants that name the path, and the targets of the links that still exist, are revoked before that. A path that only a writer's grant names is not sought.

A publication that deletes links takes one more commit. If their publisher is lost, the command exits with 6 until 15 more versions have been made. A link that release 0.7 deleted has no trace.

## Test

In `tests/cli/receipts/paths.rs`: `a_deleted_links_last_target_is_revoked_although_a_grant_names_the_link`, `the_publisher_tells_where_deleted_frames_and_their_folders_led` and `a_deleted_link_that_no_running_device_can_follow_fails_the_revocation_until_one_can`. Its twin is `a_deleted_shot_is_revoked_without_its_owner_though_a_link_went_with_it`.
