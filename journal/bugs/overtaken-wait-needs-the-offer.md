# An overtaken `--wait` fails if no mirror took its version's offer (open)

## Found by

[A trial of mirrors](../trying-mirrors.md): 1 of 66 waits with two owners, and 2 of 68 while the mirror was being killed.

## How it showed

The wait exited 6 with "has not confirmed these files", though the mirror had them in a later version. Nothing is lost. Run the command again.

## Cause

The mirror is asked for the files of a version, and needs that version's manifest to know them. One that missed the offer goes straight to the newest.

## Fix

Not made. The wait could send the manifest with its question.

## Test

`scripts/known-bugs/sharing/overtaken-wait-needs-the-offer.py`, an expected failure.
