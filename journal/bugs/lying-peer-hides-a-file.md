# One lying peer could hide a file

Area: reading. State: fixed.

## Found by

A reading of the journal. It had been described as a limit.

## How it showed

Against scripted peers: a listing of a folder that is partly in scope lacked the file that one of three peers left out, and succeeded. And one peer's "no such name" was believed if the second peer took over 0.75 s.

## Cause

Such a listing proves each entry, but not that none is missing, and nobody else was asked. The wait for a second opinion was a fixed time.

## Fix

A listing that has every name that the scope allows there is complete. If one is missing, two peers are asked whether they show more entries than that. The answer "no" is free. A peer that says yes is listed too, and the two listings are joined, since each entry is proven.

The second opinion on a name is awaited for as long as that peer's connection is in order.

The cost is two more requests for a listing whose scope names something that does not exist, such as frames that are not rendered yet. A liar can make that cost units.

A peer's word that a path is a folder or a link now needs a second peer too, by the same rule. If two differ, the word that can be proven next counts.
That costs the mount one more request, and no unit, for each folder that it looks up without a listing.

A process that was killed between a listing and its check left the unchecked pages in its disk cache. The last page is now stored only after the check.

Inside a folder that the capability covers whole, ["no such name" is now proven](../proving-absence.md), for no unit. A peer that owes that proof and has none counts as corrupt.

That left a granted path itself, a listing that is partly in scope, and a folder that has not changed since release 0.7. There the peer now shows the neighbouring names to [a grantor, who signs how many granted names are missing](../proving-absence.md#a-grantor-as-witness). No number of peers is believed without that. Other peers are asked for a longer listing only if that count is too low.

We had written that a version of release 0.7 has no fix, as its only proof shows the neighbours. That was wrong: they need not be shown to the holder.

## A failed attempt

`grant` refuses a path that matches nothing, so "Try taking every denial of a granted path for a lie" had the client do just that. It passed the expected failure. But where a granted folder really is missing, two honest peers were called corrupt, and the read failed as damage and not as an absent name. That happens after `delegate --reads`, which checks no path, and whenever a later version loses a followed shot. An earlier test of an unproven absence failed too. It was reverted.

The rule would be sound for a pinned capability whose terms said that its issuer had checked the paths. That takes a flag in the ledger, and leaves frames and following capabilities as they are.

## Test

`crates/client/tests/client/listings.rs`: `one_peer_cannot_hide_a_file_of_a_folder_that_is_partly_in_scope`, `a_true_listing_of_a_folder_that_is_partly_in_scope_costs_one_unit` and `a_peers_word_that_a_file_does_not_exist_waits_for_a_slow_second_peer`.
`the_only_peer_that_answers_cannot_hide_a_file` and `two_peers_of_three_cannot_hide_a_file` were expected failures, and pass. So was `the_only_peer_cannot_deny_a_whole_granted_folder`.
`the_only_peer_cannot_hide_a_frame_from_a_read_or_a_listing` and `nor_can_all_peers_together` have scripted peers, as the real program does not lie. `crates/content/tests/content/gaps.rs` tests the proof.
Also `one_peer_cannot_call_a_file_a_folder_or_a_link` and `a_listing_that_was_cut_off_before_its_check_is_not_believed_later`.

## Tried and dropped

These were not built. Listing twice would double the units of a true listing, and break exact counts.
Asking for each missing name is free, but a range can lack millions of frames.
A proof of absence in a folder that is wholly in scope would show its neighbours' sizes and hashes for no unit.
