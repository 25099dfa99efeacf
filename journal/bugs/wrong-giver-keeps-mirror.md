# A mirror went on copying on the word of a device that had none

Area: access. State: fixed.

## Found by

An independent tester of the fixes to roles. The fixes of [denials](deny-ends-others-mirror.md), [kept mirrors](remove-misses-once-kept-mirror.md) and [former publishers](former-publisher-has-no-giver.md) brought it.

## How it showed

The last owner that had asked for a mirror was removed or denied, and the mirror still copied later work or stayed appointed. The giver that kept it was one of four:

1. A former owner, whose mirror had been kept as the only copy.
2. An owner that had handed the share over.
3. An owner that the peer had denied under release 0.4.
4. The peer itself, as a former publisher.

## Cause

Any giver that no removal had judged counted as another owner that wants the mirror.

## Fix

The first answers for the mirror only until another asks for it. The upgrade withdraws the third. After a denial, a mirror stays only if an owner other than the peer answers for one of its remaining givers.

A removal does not use that last rule. It would end the mirrors that were handed over, or passed to an heir, when some owner that had repeated `mirror add` leaves.

## Test

In `crates/ledger/tests/ledger/endings/roles.rs`: `a_former_owner_does_not_keep_up_a_mirror_that_another_has_asked_for_since`, `a_denial_leaves_no_mirror_to_an_owner_that_has_handed_the_share_over`, `a_giver_that_was_denied_under_release_0_4_does_not_return` and `a_former_publisher_stops_when_it_denies_the_owner_that_asked_for_it`. The random test's model has the new rule for denials.

## Cost

Format 6 has one more set. An owner that is a mirror by its own word, and denies the one other owner that asked for that, must run `mirror add` again.
