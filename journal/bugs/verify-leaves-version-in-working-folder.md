# `mirror verify` left a granted version in a working folder

## Found by

An independent tester of the operator's tools.

## How it showed

An owner had become a mirror, and served a granted version from its working folder. It had published that before its last one, or had copied it late under release 0.4. `mirror verify` exited 0, the folder was deleted as the changelog allows, and the version could not be read.

## Cause

A mirror stored only the versions for which the ledger counts it.

## Fix

A verification also brings into the store what the device has of each other version that a holder's capability names. It fetches nothing for those.

## Cost and limits

Two more questions, and a look at each such version's files. The mirror [still does not count for it](verify-skips-uncounted-version.md).

If the store has no room, only the mirror's log says so, and that stays open. A mirror can fail a verification only by reporting its whole copy as failed. It would then count for no new version, and hash everything again each minute, until the grant ends. There was no time for a new kind of report.

## Test

`a_verification_stores_a_granted_version_that_a_former_publisher_serves_in_place` in `tests/cli/mirror_upkeep/earlier_versions.rs`. `scripts/known-bugs/sharing/verify-passes-with-no-room-for-version.py` is the expected failure.
