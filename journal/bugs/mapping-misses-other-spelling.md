# A mapping missed a key in Unicode form NFD

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

`getitems` gave `KeyError` for a file that exists.

## Cause

`cat` named its results in NFC, and the mapping looked for its own spelling.

## Fix

The paths of a list come back as they were given.

## Test

`test_a_mapping_finds_a_key_in_either_spelling` in `python/tests/test_libraries.py`.
