# A top-up of release 0.6 whose row has left the trail outlasts its owner

Area: access. State: fixed.

## Found by

[The fix](top-up-of-0-6-outlasts-its-owner.md) for top-ups that still have a row.

## How it showed

Only in a test. An owner tops up what was delegated back to it under its own grant, and makes two million more audit rows. After the upgrade, `owners --remove` leaves it those reads.

## Cause

Release 0.6 recorded such a top-up only in the trail.

## Fix

The amount is lost, but the suspects are known. A device's rows leave the trail oldest first, so the row of its grant went before that of the top-up. The switch to format 9 notes each capability under such a grant that its issuer or a team holds. When the issuer stops being an owner, its own are revoked and named, and it is shut out of the team's.

## Cost

A suspect that was never topped up ends too. Nothing says whether a group ever ran release 0.6, so one that began with 0.7 has suspects as well. A group with under two million rows has none.

## Test

`so_it_does_if_the_row_of_its_top_up_has_left_the_audit_trail` in the ledger's `endings/upgraded.rs`.
