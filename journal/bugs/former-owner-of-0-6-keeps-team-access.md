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

Making the repeat shut the device out was not tried: nobody would know to run it. An ending whose row has left the trail is still missed.

## Test

`a_former_owner_of_release_0_6_loses_what_it_gave_its_team_and_no_more`, in the ledger's `endings/upgraded.rs`.
