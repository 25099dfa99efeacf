# The receiver's sweep deletes a granted file just after a prune

Area: pruning. State: fixed.

## Found by

A test that failed once in a full run, and in none of 24 repeats. Release 0.8 deleted that file with no prune.

## How it shows

A delivered file never got its name, as the owner had saved there. So its version is served from the staged file. The owner publishes the save and prunes, while a capability names the delivery's version. The staged file was gone.

## Cause

From reading. The sweep sought a revoked writer's staged bytes in the newest version and in the recent history. That history ends at a prune, also for a version that a tag or a capability keeps. The sweep comes every 2 s, so the test saw it only if one fell between the prune and its look.

## Fix

The sweep also searches the versions that are pinned. It costs a list of the kept versions, and only when a revoked writer has left files.

## Test

In `tests/cli`: `writes::leftovers::an_owners_save_behind_the_commit_stays_and_the_share_keeps_the_delivery_until_the_owner_decides`. It meets the race only by chance.
