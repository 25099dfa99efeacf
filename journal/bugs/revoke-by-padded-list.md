# A revocation by a list missed a folder whose name ends in a space

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A share had the folders `final ` and `final`. `revoke --share --paths-from` with the line `final ` ended the grant of the second, left that of the first, and exited 0. `grant` refuses that list.

## Cause

A list's lines lose their spaces. `grant` then looks whether both spellings exist, and `revoke` did not, as it must not wait for a peer.

## Fix

It revokes as before, and then exits 2 if a grant names a line with its spaces. That asks only the grantors.

Revoking both spellings was the other option. It can double a list past the limit of a scope, and a revocation must not be refused.

## Test

`a_revocation_by_a_list_fails_if_it_leaves_a_grant_of_a_line_with_its_spaces` in `tests/cli/receipts/endings.rs`.
