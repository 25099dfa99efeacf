# A rebooted learner hides its later entries

Area: grantors. State: open.

## Found by

An independent tester of the fixes to the core, after release 0.8.

## How it shows

`grantor add` vouches for a sole grantor's old folder, although a learner has a later revocation. The addition of a second grantor is given up, so that one stays a learner and goes on copying the log. A grant is revoked. The power fails, and the voter comes back from an older copy of its folder. The founder runs `grantor add` for it, which must be refused, as the learner has seen later entries. But the learner has rebooted too, and says that it has applied nothing. The revoked grant reads again.

## Cause

From reading. `applied_by_learners` (`crates/grantor/src/founding.rs`) reads `Positions::applied`. A recovering grantor has no replica, so it answers 0, though `stored` is right. It cannot recover before the voter does. It is what [an earlier fix](sole-voter-loses-a-promotion-that-it-sent.md) left.

## Fix

None has been tried yet. The rule that a fix must keep:

> The founder's word is refused if any grantor has stored later entries.

## Test

`scripts/known-bugs/grantors/rebooted-learner-hides-its-later-entries.py` is expected to fail.
