# A renewal carried a grant past a revocation by path

Area: access. State: fixed.

## Found by

An independent tester who tried the known issues on the real programs.

## How it showed

One owner renewed eight grants in a loop while another revoked their folder with `--wait`. It exited 0, and up to all eight holders read on.

## Cause

The client looks up ids and then revokes them, and a renewal in between changes the id. The search could also miss a grant that was in the middle of a large renewal, or that moved to a page already read.

## Fix

The ledger revokes what has replaced each id, and the search finds a renewed grant at the place of its first record. See [A revocation follows renewals](../revocation-follows-renewals.md).

## Test

`a_grant_that_is_renewed_after_the_search_is_revoked` and `a_search_finds_a_grant_in_the_middle_of_its_renewal` in `crates/ledger/tests/ledger/endings/renewals.rs`, and the random test beside them.

## Tried and dropped

Refusing the revocation if a grant was renewed since the search, and searching again. It was not built: whoever renews fast enough could then keep a revocation from ever succeeding.
