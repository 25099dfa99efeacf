# After a power cut, members waited for one that ran and knew none of them

Area: grantors. State: fixed.

## Found by

An independent tester of the core. It came with [starts](../starts.md).

## How it showed

A member was down while both others were replaced, and ran again. The new ones lost power, and waited for it without end.

## Cause

Every member must store a new start, and a trusted one took no word from a key that it did not know.

## Fix

A trusted member with no majority stores a stranger's own start, and none of the others that it names. That is all that the rule needs, and a key can only put itself out of work. It does so while it knows under 32 starts.
Excusing it from storing would be wrong: it may later learn that key from an old home, and elect it. The recovery model got this case later, and showed that [a recovering member must store it too](recovering-member-forgets-newcomers-start.md).

## Test

`after_a_power_cut_nobody_waits_for_a_running_member_that_knows_none_of_them` in `crates/grantor/tests/group/replaced.rs`, and a test in `starts.rs`.

## Cost

Strangers that know the group's id can add up to 32 starts, of 45 bytes each, to the messages of Raft. With that many, such a member is waited for as before.
