# One delegation stopped the group

Area: grantors. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

A holder delegated to itself 4,096 separate frames and one range whose names begin with 4,000 zeros. From that child it delegated 4,096 of the long names,
spelled with another padding. The leader worked on it for about 100 s. If the command reached the next leader too, there was no majority, and the holder could not be removed.

## Cause

`Scope::first_outside` limited the frames that it compared one by one, but not what each cost. For each it went through every range of the folder, and
`Frames::number_of` parsed all 4,000 digits before it looked at their number.

## Fix

A name is found by searching the sorted ranges (`model/src/sorted_frames.rs`), and a number's length is checked first. Every comparison counts its steps and bytes, and a command
is refused past one allowance: see [the rule](../bounded-work.md). The tester's delegation needs 4.6 million steps, which took 15 ms. So it is now refused by name, and an entry of format 5 that has it replays at once.

## Test

In `crates/ledger/tests/ledger/bounds/`: `a_delegation_past_the_allowance_is_refused_by_name`, `no_pair_of_the_hardest_scopes_passes_the_allowance_by_much`, and for the other side
`the_largest_ordinary_delegations_are_made_within_the_allowance`. They count steps, which the old code did not, so it is the tester's script that was run against both.

## Tried and dropped

Search alone. A name of many digits can begin like a thousand sequences, so two hostile scopes still multiply. That is why there is an allowance too.
