# Replaced file escapes its folders acl

Area: writes. State: open.

## Found by

An independent tester of the fixes to deliveries. Release 0.6 has it too.

## How it showed

An ACL shuts a user out of `out`. After a retake, that user reads the first take in `.countdown/.received/*/replaced`. docs/writes.md, "Receiving".

## Cause

`spot.rs`, `is_more_private` reads only modes. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/writes/replaced-file-escapes-its-folders-acl.py` shows it.
