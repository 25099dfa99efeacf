# Two owners deleted 14 of 20 files with no refusal

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

Each deleted under half, within a minute.

## Cause

Each device kept its own list of the week's largest versions, and learned only of the version that it replaced.

## Fix

After another owner's version, a device adds the versions that the group remembers to its list. Those are the last 17 and all that a mirror holds.
It costs one more query for such a publication. A larger version that is in neither place is still missed.

## Test

`publishing::the_losses_of_several_owners_add_up` in `tests/cli`.
