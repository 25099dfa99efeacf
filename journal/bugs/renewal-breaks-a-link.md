# A renewal cut a link's downloads, or had it called revoked

Area: people. State: fixed.

## Found by

An independent tester who checked a record of requests under faults.

## How it showed

A download ended at 4 of 100 MiB. And with the grantors silent for a second, a live link answered "This link was revoked".

## Cause

A reply kept one capability. After a timeout, the portal took its old answer for the group's word that there is no successor.

## Fix

Each read goes on under the successor that [one place](../one-word-on-a-leaf.md) names, and silence is 503. Reading showed two more causes in the ledger's answers: a renewed link could not name the version of a running download, and a link in the middle of its renewal was called revoked. The last has no test.

## Test

`tests/cli/portal/endings.rs`, `a_download_goes_on_in_its_version_through_renewals` and `a_renewed_link_is_not_called_revoked_while_the_grantors_are_silent`.
