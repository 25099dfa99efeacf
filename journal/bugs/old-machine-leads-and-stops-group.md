# The machine that a home had left was elected, and stopped the group

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

After a move and a power cut to all, the old machine came back too. At the 72nd cut it won the election. The two others followed it, the moved home waited for a leader, and every command exited 6 for as long as the test looked.

## Cause

Followers already stop heeding a leader that they cannot dial. But something did answer at its address, with its key: the moved home, which was held back.

## Fix

A grantor that is held back says so in its answer to a ping, and then does not count as the leader being reached. The followers elect another after 5 s, the copy at the member's address rejoins, and the other is told of its twin.

## Test

`crates/grantor/tests/group/moved.rs`, `a_copy_that_leads_from_elsewhere_yields_to_the_one_at_the_members_address`.

## Tried and dropped

Having the waiting copy announce a newer start was not built. It cannot tell whether it is the one at the address, so the two would depose each other in turn. Dialling its own address would tell it, but not behind every router.
