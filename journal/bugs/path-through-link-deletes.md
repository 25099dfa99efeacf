# `share --path` through a link deleted that path

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A shot was moved to another disk and linked back. `share --path sh010/comp` took all of `sh010/comp` out of the share, with exit 0 and no note, although the path still opened.

## Cause

The scan passed over a link with the name of a folder on the way, so what lay behind it read as deleted.

## Fix

The scan reports such a link, and `share` refuses and names it. A file in the folder's place still means that the path is gone, as it is.

## Test

`reverts::a_path_through_a_link_deletes_nothing` in `tests/cli`.

## Tried and dropped

Counting the link as unshareable was considered. `--skip-unshareable` would then delete the path, and a watch of the whole folder could be stuck on an old event from behind the link.
