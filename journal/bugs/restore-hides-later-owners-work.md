# After a restore, a sole owner's `serve` can hide a later owner's work (open)

## Found by

An independent tester of the operator's tools.

## How it showed

A share had one owner in the backup. That was off while a second owner was added and published. After the restore its `serve` confirmed the backup's version. The mirror's tree went back, `mirror list` said `complete`, and `grant` gave the old files. The later ones were in `mirrors/SHARE set aside ...`.

## Cause

Neither the backup nor that owner's home knows of the second owner.

## Fix

None, and these were weighed but not built. `serve` could look at the mirrors' reports first, but a mirror may start after it. It could wait for every mirror, but one that was lost with the grantors would then hold up every grant. The mirror could name the folder in its report, which needs a new kind of report. There was no time for that.

## Test

`scripts/known-bugs/core/restore-hides-later-owners-work.py`, an expected failure.
