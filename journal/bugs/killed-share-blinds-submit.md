# A `share` that was killed behind its commit hid a later change from `submit`

Area: writes. State: fixed.

## Found by

An independent tester who followed a review's leads.

## How it shows

An owner's `share` of a fetched copy is killed just after the commit. She repeats it, takes her edit back, and runs `submit`. Nothing has changed, it says, and the share keeps the bad edit.

## Cause

`share` told the copy's record only after the commit, and a repeat has no change to tell.

## Fix

Before the commit, `share` marks the paths as `put` does. A return to the earlier bytes is then sent, and refused as a conflict, which a `get` of that path ends. Telling the record earlier after the commit would only have narrowed the gap. It costs one more sync of the record, in folders that are also downloads.

## Test

`editing::disks::a_share_that_is_killed_behind_its_commit_hides_no_later_change`.
