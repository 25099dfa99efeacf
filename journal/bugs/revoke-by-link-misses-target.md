# A revocation by the path of a link misses the grants of its target

## Found by

An independent tester of the core.

## How it shows

`revoke --share reel --path latest --wait` revoked nothing and exited 0, while a job read on in `v003`, to which that link leads.

## Cause

A scope is of names, and the check of spelling counts a link as found.

## Why it is open

No time. The check should fail for a link whose target the paths do not cover.

## Test

`scripts/known-bugs/core/revoke-by-link-misses-target.py`, an expected failure.
