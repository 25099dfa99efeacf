# A version still counted after its adopted file was overwritten

Area: mirrors. State: fixed.

## Found by

Two independent testers of the operator's tools.

## How it showed

rsync kept an adopted folder current. After `share --wait`, `versions` showed a mirror for the version before, `grant --version` exited 0, and `get` exited 7.

## Cause

A new version had the mirror look only at that version. Even the check at a start compared only sizes.

## Fix

A mirror that has adopted a folder checks the version before at each new one, and all earlier ones if that is damaged. A file there that was saved again is read. A damaged version is then fetched in the background, if a peer has it.

## Tried and dropped

A repair at once was not built: it first reads all of each damaged version, and `share --wait` would wait for that every time.

The first fix checked all of them every time. A tester measured 450 ms of CPU for a version of 10,000 files, and 1,390 ms after 115 versions.

## Cost and limits

Such a mirror goes through the records of the whole share for each version. A file that is overwritten after the mirror has copied the new version is found at the next start, rehash or `mirror verify`.

## Test

`a_version_stops_counting_once_its_adopted_file_has_made_way_for_the_next` in `tests/cli/mirror_upkeep/own_stores.rs`.
