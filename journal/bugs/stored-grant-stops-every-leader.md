# A stored grant stopped every leader

Area: grantors. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

An owner began a grant for copying to 20,000 holders, and changed the mirror's appointment while the slices ran. The last slice then took about 50 s.
Each new leader began it and was deposed, so restarting every grantor did not help.

## Cause

A slice was bounded in records, and not in work: `may_go_on` compared scopes for each of its 512 holders. A leader logs the next slice as it takes office.

## Fix

A slice compares each distinct mirror once, within [one allowance](../bounded-work.md). Past that the grant is given up, as when its holder is removed, and its repeat is judged afresh.
The new rules come into force with a leader's first entry, before its first slice. So a ledger that format 5 left in this state recovers by the upgrade alone.

## Test

`a_grant_that_stopped_every_leader_of_format_5_is_finished_or_given_up` in `crates/ledger/tests/ledger/bounds/mod.rs`. It builds the state under the old rules, stores it, and lets a new leader take office.
The tester's script depends on timing, so its pass shows less than this test does.

## Tried and dropped

Refusing a repeated holder. That leaves 512 distinct mirrors, and grants that are already stored.
