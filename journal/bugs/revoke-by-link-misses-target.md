# A revocation by the path of a link misses the grants of its target

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

`revoke --share reel --path latest --wait` revoked nothing and exited 0, while a job read on in `v003`, to which that link leads.

## Cause

A scope is of names, and the check of spelling counts a link as found.

## Fix

[The path is looked up](../looking-up-revoked-paths.md), and the grants of its target are revoked too. `access` follows links in the same way.

## Test

`a_revocation_by_a_link_ends_the_grants_of_its_target` in `tests/cli`.
