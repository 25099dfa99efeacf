# A dead source stopped an on-demand mirror, although another copy was up

Area: on-demand. State: fixed.

## Found by

An independent tester of the core, whose script was lost. The second cause was a lead of an independent tester of serving.

## How it showed

A full mirror was killed while an on-demand mirror fetched from it, and was dismissed. The on-demand mirror was then appointed to other paths. It refused every miss from then on, beside a publisher that served.

Whether that is the tester's own case is not known.

## Cause

A mirror has one leaf for each source, and a revoked leaf keeps its place while units are out. The dead source's place went with its dismissal, but the leaf that it held went on taking another's.

Also, fetches in one folder follow the routes of the first reader there. Once the group has forgotten that capability, those are never renewed, and never name a new copy.

## Fix

A revoked leaf whose units are only at peers that are no longer appointed takes no place. The rule is part of format 6. A receipt still has at most 64 units for each source, former ones among them.

A dead source that is still appointed may hold a few units of every revoked leaf. So a revoked leaf now takes only the room of its units that are out, not a whole place.
A mirror with four or more sources then always has room beside one dead one. With two or three, that source can hold too much, and the mirror's readers go to full copies until it returns or is dismissed. More room would pass the 64 for each source.

A fetch takes another reader's routes only if they are for its version and can be renewed. If it finds out too late, it starts again with its own reader's.

## Test

`crates/ledger/tests/ledger/on_demand.rs`, `a_dead_source_that_was_dismissed_keeps_no_mirror_from_its_leaves` and `a_dead_source_with_units_of_every_revoked_leaf_takes_only_the_room_that_those_need`.
`crates/client/tests/client/fetching.rs`, `a_fetch_does_not_keep_to_the_routes_of_a_reader_that_the_group_has_forgotten`.

## Tried and dropped

Five guesses at the tester's case refused no read: sources frozen or killed singly and in pairs, the same under load with restarts of the mirror, dead sources replaced by new ones, a dead publisher behind three on-demand mirrors, and a revoked first reader whose record was still there.
