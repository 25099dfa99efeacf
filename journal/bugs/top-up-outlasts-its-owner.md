# A co-owner's top-up of another owner's grant outlasted its removal

Area: access. State: fixed.

## Found by

A developer, by reading. A script then showed it.

## How it showed

A grant of 5 reads was topped up by 1,000. After the co-owner was removed, 10 of 10 reads were served. An owner could also top up a grant that it held, and keep that after `owners --remove`.

## Cause

The ledger knew who issued a grant, and not who added to it.

## Fix

It keeps what each owner added to a capability that another issued. That ends with the role, as the owner's grants do. See [What ends with a role](../what-ends-with-a-role.md).

## Test

`crates/ledger/tests/ledger/endings/top_ups.rs`, and `remove_names_the_top_ups_that_it_ends_and_leaves_no_grant_of_an_owner_that_it_made` in `tests/cli/receipts/endings.rs`.

## Cost

A capability that has used or passed on part of such a top-up is revoked with its children. At first [so was one that had part on a peer](idle-top-up-revokes-job.md). The ledger keeps one entry for each owner and capability. Top-ups of earlier releases are known only while their audit rows are.
