# Leaves that a removed owner added stay

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

An owner raised another's capability from 1 leaf to 1,001, and was removed. The limit stayed, and the receipt did not name it. The holder gets no further read or path, but can delegate, and so has a larger worst leak.

## Cause

Only added reads are recorded for [the end of a role](../what-ends-with-a-role.md#top-ups).

## Fix

Leaves are recorded and taken back as reads are. A capability that needs some of them is revoked. A child's higher limit can stay, since each new leaf must fit under every ancestor's.
The upgrade finds earlier additions in the audit trail.

## Test

`added_leaves_end_too_and_a_capability_that_needs_them_is_revoked` in the ledger's `endings/top_ups.rs`, and `remove_takes_back_the_leaves_that_the_leaver_added` in `tests/cli`.
