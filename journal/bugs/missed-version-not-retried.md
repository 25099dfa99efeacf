# A missed version is not tried again (open)

## Found by

An independent tester.

## How it shows

A mirror returns after it missed a version that a job reads. The only peer that has that version is off, and comes back later. The mirror does not copy it, and is rightly not counted for it.

## Cause

`copy_missed` tries each version once, and then revokes its capability.

## Why it is open

No time. Keeping the capability would keep the version from `prune` for good if the source never came back.

## Test

`scripts/known-bugs/sharing/missed-version-not-retried.py`, an expected failure.
