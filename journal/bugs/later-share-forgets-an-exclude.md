# A share that is later than the backup forgets another owner's exclude

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A share is made after the backup, and its second owner excludes a folder. After a restore, the first owner's plain `share` publishes that folder, with exit 0 and no note. Only the grantors were lost, and the second owner is serving.

## Cause

`Withdrawals::since_backup` returned at once if the group had no such share, though the home's list told of the other owner's exclude.

## Fix

If the home or the folder last published the name in another group, a new share goes through the home's lists of that name, whoever created it. A later exclude puts every name in doubt, and a withdrawn file is a conflict. The first attempt refused a sole owner after a second restore, as it compared version numbers of two groups. So the home now marks the rows from before it made the share anew.

Peers cannot be asked, since they answer only the owners of a share that the group knows. A home that was off when the other owner excluded therefore still knows nothing.

## Test

`a_share_that_the_backup_lacks_keeps_out_what_another_owner_took_back` and `a_sole_owner_shares_a_share_that_the_backup_lacks_with_no_option` in `tests/cli/restore/going_on.rs`.
