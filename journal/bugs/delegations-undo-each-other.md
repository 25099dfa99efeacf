# Two delegations to many holders undid each other again and again

Area: access. State: fixed.

## Found by

The simulation, in seed 2313.

## How it showed

Two delegations to three holders each left six revoked records behind, and one was then refused. The simulation makes one record in an entry. In real use each would need more than 512 holders.

## Cause

Each fitted the limit on leaves, but not both, and only the records made so far counted. So both began, and both met the limit. As we read the code, the first to be undone frees its leaves only by a sweep, too late for the second, and their repeats wait for sweeps and so begin together again.

## Fix

From format 6 on, the records that a delegation has yet to make count against the limit. The later command is refused at once, as it would be if the first took one entry.

The limit on a share's capabilities is not reserved in this way.

## Test

`a_delegation_to_many_keeps_its_leaves_from_those_that_come_later` in `crates/ledger/tests/ledger/sweeps.rs`.
