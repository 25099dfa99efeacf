# A preview forgets a move, and an old home undoes a revocation

Area: grantors. State: fixed.

## Found by

Two independent testers of release 0.8: one of the core, at a follower, and one of recovery, at the leader.

## How it shows

A grantor's home moves. Another grantor, with a slow disk, is killed just as it lets the moved one rejoin. The other two acknowledge a revocation, and go down. The killed one then elects a leader with the home that was left behind, and the capability reads again.

## Cause

A member's new start is stored as a hint, which must be durable no later than the next entry. A preview held entries and no hints. So the entry that proves that a majority knows of the start was acknowledged by a disk that did not know.

## Fix

[Previews are gone](../taking-previews-out.md). One function acknowledges a write, and its frame has every earlier hint.

The bug would have outlived the upgrade: a folder that 0.8 left in that state still has a witness at the preview. Such a witness now proves nothing, so the grantor keeps the entries and recovers.

## Test

- `a_crash_forgets_no_move_unless_previews_stand_in_for_the_log` in the model of recovery finds the bug in 8 steps.
- The story `a_grantor_that_dies_as_a_moved_one_rejoins_still_refuses_the_old_home` undid a revocation with previews, in 1 trial of 40. It has a planted bug now.
- The store's random crashes give a hint before each entry. `previews_of_release_0_8_are_logged_and_prove_nothing_as_they_lack_the_hints` has the old folder.
