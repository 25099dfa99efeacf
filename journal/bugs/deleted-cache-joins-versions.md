# Deleting the home's cache let aria2 join two versions

Area: gateway. State: fixed.

## Found by

Trying a caveat in the journal.

## How it showed

A file was downloaded, `cache/` was deleted, and the file changed. A new gateway then answered aria2's requests to resume with 206.

## Cause

The [record of parts](aria2-joins-versions.md#at-a-new-gateway) lay in the cache, though it cannot be fetched again. aria2 asks from the start before it resumes, which recorded the new bytes as the only ones.

## Fix

The record is `parts/` in the home, as that of the mounts is. A program that uses the library gives its folder to `Gateway::record_parts_in`.

## Test

`one_version::a_part_from_an_earlier_gateway_is_resumed_only_if_the_file_is_the_same` in `tests/cli` now deletes the cache.
