# A member that missed a replacement makes no majority with the newcomer

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it shows

One member is down while another is replaced. The third fails, and the first returns. It and the newcomer run, and the group stays down until its founder names it in `grantor add`.

## Cause

It refuses the newcomer's key, and nobody that it knows is left to name that key.

## Fix

A leader signs the key of each newcomer, and the newcomer shows a chain of such signatures to a member that refuses it. See [members that fall behind](../members-that-fall-behind.md).

## Test

`a_member_that_missed_two_replacements_makes_a_majority_with_the_last_newcomer` in `crates/grantor/tests/group/replaced.rs` fails without the fix. The script's case is now in `tests/cli/hosts.rs`, and is a story of the simulation.
