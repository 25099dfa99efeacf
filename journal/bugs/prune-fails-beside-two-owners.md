# `prune` fails while two owners publish

Area: pruning. State: fixed.

## How it showed

Two owners each published a frame with `--path`, without a pause, beside one mirror. Of 28 prunes in 45 s, 5 exited with 6 and 10 with 2. All advised `--last-copy`. Once the owners rested, the same command succeeded.

## Cause

This is read from the code. Each publisher has only a part of its version, and the mirror is a version behind. So no peer has all of the very newest, and the prune gets no leave to delete.
Without that, a device keeps its latest whole version. That gave exit code 6 if the pruning device had just published, and 2 if its last whole version was among those to go.

## Fix

A search for another copy is made again if a publication has overtaken it, up to 16 times. Every try counts back from the version at which the command began, so the mirrors only have to pass that one. No check was eased.
The same load then gave 21 successes in 21 prunes.

Exit code 0 with a note would have left versions on the disk that were asked to go.

## Test

`prunes_succeed_while_two_owners_publish_without_a_pause` in `tests/cli/mirror_upkeep/farms.rs`.
It then met another known issue: `share` exited with 6, as the version that it was listing had been replaced and pruned. That now counts as a lost race, and `share` builds on the later version.
