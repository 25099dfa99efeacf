# The routes left out the one good copy

Area: grantors. State: fixed.

## Found by

Independent testers of serving, of storms, and of the core.

## How it showed

With 60 dead mirrors, half of all capabilities were never told of the running publisher. With 46 mirrors that lacked an old version, some never found the one that had it. A reader that lost the grantors and then its on-demand mirror knew of no full copy, and blamed the peers.

## Cause

An answer named 32 copies by a fixed hash, whatever versions they held, and did not say that there were more. The first answer behind on-demand mirrors named no full copy at all.

## Fix

The publisher is always named. Mirrors that have reported the capability's version come first. Behind on-demand mirrors, the first answer has two full copies of each path.

An answer says when it leaves copies out, and how to ask more widely: for 256 of each path, and then for all that fit. A read says "no peer", "not here" or "corrupt" only after that. If the grantors cannot be asked, it gives their reason.

The cost is that a first answer behind on-demand mirrors now searches the full copies too. Past about 15,000 running copies of one path, the rest do not fit an answer.

## Test

`crates/ledger/tests/ledger/routes.rs`: `the_publisher_is_always_named_and_wider_answers_name_every_copy` and `the_peer_that_holds_an_earlier_version_is_named_among_many_that_do_not`.
`crates/client/tests/client/failover.rs`: `a_read_asks_for_more_copies_before_it_says_that_there_are_none` and `a_reader_behind_an_on_demand_mirror_outlasts_both_that_and_the_grantors`.

## Tried and dropped

Pages of peers. The client would have to merge them, and to page through again at each refresh. A wider answer just replaces the last.
