# A former owner of release 0.6 kept its team's access

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access.

## How it showed

A member granted a share to its own team, and stopped being an owner under release 0.6. After the upgrade it still read. A repeat of `owners --remove` exited 0 and changed nothing.

## Cause

The rule that shuts a former owner out is of format 8, and runs only as the role ends. A repeat spares what the device has been given since.

## Fix

The upgrade applies the rule to each ownership that the audit trail shows as ended. It spares grants that were made later, and a device that was put in its team later.
It bars new leaves at once, and leaves the revocations to the next slices. Revoking inside the epoch's first entry would free the fallen leader's credit, which peers may have spent.

Making the repeat shut the device out was not tried: nobody would know to run it.

An ending whose row had left the trail was missed at first. The grant itself records its issuer, who was an owner then. So if a member is no owner now, and has a live grant to its own team, that grant's row stands in for the ending.
If the row of its admission has left the trail too, it counts as a member since before then. That errs toward ending the access.

## Test

`a_former_owner_of_release_0_6_loses_what_it_gave_its_team_and_no_more` and `so_it_does_if_its_removal_has_left_the_audit_trail`, in the ledger's `endings/upgraded.rs`.
