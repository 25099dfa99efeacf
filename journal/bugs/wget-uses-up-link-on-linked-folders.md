# Wget uses up link on linked folders

Area: people. State: fixed.

## Found by

An independent tester of the fixes to reading. Those fixes brought it.

## How it showed

Six folders have symbolic links to each other. The guide's wget uses up a link of three passes, exits 8, and never gets an ordinary movie beside them.

## Cause

`Folder::new` stops only at a loop, so wget walks all 1,956 routes. `--passes` counts none of them.

## Fix

A copying wget gets 508 for a linked folder that has a link straight back, and for any folder behind more than three links. It names those, copies the rest and exits 8. Browsers and other tools are served as before.

Following only one link on a route would have refused the ordinary `latest/plates`, where both are links. A silent redirect would have left files out with exit 0.

Links that lead back from a subfolder, or through a third folder, are bounded only by the limit of three. Many of them can still use up a count. Each refused link also costs several units, which `--passes` does not count: the tester's share now fits its three passes, but the test's, with two more links, used them up. Passes have since grown, and that share now takes 126 of their 727 units.

## Test

`tests/cli/portal/folders.rs`, `wget_names_folders_that_link_to_each_other_and_copies_the_rest`. `three_passes_bring_wget_to_the_movie_beside_folders_that_link_to_each_other` has the tester's share and count.
