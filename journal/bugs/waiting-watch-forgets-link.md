# A watch that waits forgets what a link had led to

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

A watch waited because a pattern led through one link to published files. Another pattern led through a second link to a private file. That link moved on during the wait, and the file was published.

## Cause

`hides_all_behind_links` adds excludes only if every path that it found may have one, and they are stored only with a publication.

## Fix

None was tried, for lack of time. The excludes would have to be kept while nothing is published.

## Test

`scripts/known-bugs/sharing/waiting-watch-forgets-link.py`, which is expected to fail.
