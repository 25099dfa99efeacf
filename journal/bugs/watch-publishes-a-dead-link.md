# A watch publishes a link whose target it has already deleted

Area: watching. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A program turns `latest` to a new folder, and then deletes the old one. After two turns within about 0.6 s, a version lacks `latest/frame`, which the folder always had. A later version mends it.

In release 0.6 too: yes.

## Cause

No promise says that a version is a snapshot, and docs/watching.md names no such limit. By the code, `Hints` waits for each path alone, so the deletion overtakes the link. A race, 3 of 3.

## Fix

A link that has only just changed counts as unfinished, and so does whatever has gone from its published target. Holding back the whole version was not built, as a link that turns with each frame would delay all frames. The tester's script then passed 3 runs of 3. A link that never rests for 100 ms is not published.

## Test

`a_watch_publishes_no_half_of_a_links_turn` in `crates/content/tests/content/publishing.rs`.
