# A former owner keeps its access through its team

Area: access. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

After `owners --remove`, the device drew a leaf of its team's following grant, and read new versions. It also kept a million reads that it had added to its team's grant of 5.

## Cause

The end of an ownership looked only at what the device held by its own name.

## Fix

The device [also holds what its team does](../reach-of-an-ending.md#an-owner-in-a-team). The same hole let it keep a pinned grant that it had made to its team.

## Test

`a_former_owner_is_shut_out_of_what_it_would_have_lost_as_its_own`, in the ledger's `endings/reach.rs`. Also `endings/random_waits.rs`.
