# One grant for copying stopped the group

Area: grantors. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

An owner granted a mirror its own 4,096 frames under another padding, and named it 20,000 times as the holder. Each leader would have needed half an hour.

## Cause

`grant_version` compared the scope with the appointment once for each holder. The limit was for one comparison, and not for the command.
`revoke_beyond_appointment` did the same for each capability, and `is_held` put together the paths of every mirror for each of 18 versions.

## Fix

Each distinct mirror, or scope, is compared once, and all of one command's comparisons share [one allowance](../bounded-work.md). A grant past it is refused.
An appointment is never refused for it: what was not compared is revoked, so a mirror cannot block its own narrowing with tangled capabilities.

A mirror with 980,000 capabilities for one share made each change of its appointment take about 0.1 s, and could repeat that at will. It now gets no more once it has 32,768.

## Test

In `crates/ledger/tests/ledger/bounds/mod.rs`: `a_grant_for_copying_compares_each_mirror_once_and_all_within_one_allowance`, `a_mirror_cannot_keep_its_appointment_from_being_narrowed`
and `a_mirror_gets_only_so_many_capabilities_for_one_share`.

## Tried and dropped

The new limit first counted a mirror's revoked records too. The ledger keeps 100,000 of those, so a mirror that had copied many versions would have been refused for good. Its test caught that.

## Cost

One grant for copying can name about seven mirrors whose 4,096 frames are all spelled differently from the grant's. More need several calls.
