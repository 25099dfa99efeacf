# A former owner keeps its top-up of its own capability

Area: access. State: open.

## Found by

An independent tester of the core.

## How it showed

An owner grants to a dispatcher, is delegated one read of that, and tops its own capability up by 900. After `owners --remove` it still has those reads, and the command does not name them. They are taken back if another owner made the grant.

`owners --remove` is promised to end what a device gave itself, top-ups included. This is a case that the fix of [top-up-outlasts-its-owner](top-up-outlasts-its-owner.md) missed. In release 0.6 too: yes.

## Cause

`note_top_up` keeps no record if the root's issuer makes the top-up, since the capability "ends with `by` in any case". That holds for `remove`, but a pinned grant outlasts `owners --remove`. By reading, a top-up of a delegation to the owner's team stays too.

## Fix

None has been tried.

## Test

`scripts/known-bugs/grantors/former-owner-keeps-own-top-up.py` is expected to fail.
