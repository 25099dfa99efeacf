# With mirrors of separate folders, unchanged files went off with the publisher

Area: mirrors. State: fixed.

## Found by

Independent testers of publishing and of serving peers.

## How it showed

Two mirrors held one folder each, and the publisher was not serving after `share`. The unchanged files of one folder exited 6.

## Cause

The manifest was offered to one mirror. The other asked for it only among the peers of its own paths.

## Fix

It is offered to every mirror, and one that missed it can have it from any other ([the rule](../offering-a-manifest.md)).

## Test

`tests/cli/on_demand/offers.rs`, `mirrors_of_separate_folders_each_serve_their_unchanged_files`.
