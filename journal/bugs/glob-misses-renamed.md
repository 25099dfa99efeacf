# `glob` left out a file that every version had

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

While a folder was renamed and published, 167 of 619 calls gave `[]`. A `get` of a pattern gave frames of two versions, with no error.

## Cause

Each `ls` of a walk took the newest version, and a folder that had just gone counted as absent. Only a recursive `get` compared its source before and after, and it left both versions behind when it raised.

## Fix

Every call stays in one version: see [the rule](../one-version-for-a-call.md). The comparison is deleted.

## Test

`python/tests/test_every_way.py`, `test_a_search_stays_in_one_version_while_a_folder_is_renamed`, and the ways `get-pattern` and `get-folder`.
