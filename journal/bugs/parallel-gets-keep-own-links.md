# Parallel gets took the copy's own links for the user's

Area: get. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

Links became folders under three `get --delete`. Some stayed as `NAME.kept-1`, or a run exited 2.

## Cause

From reading, there are two, and both were mended at once. A run looks at a name and then changes it in several steps, and meanwhile another has put its own link or folder there. And a run that ends drops the mark of what another has just moved aside.

## Fix

A device's downloads take turns at making a link and at freeing a name for a folder. A turn is a lock on the cache's folder, and after 10 s a run does without. A run also remembers what it has found to be the copy's.

## Test

`copies::trouble::gets_that_run_together_turn_links_into_folders_and_back` in `tests/cli`.
