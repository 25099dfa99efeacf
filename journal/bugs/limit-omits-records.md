# `mirror allow --bytes` did not count the library's records

Area: mirrors. State: fixed.

## Found by

A reader of the code.

## How it showed

A mirror of one folder stored each version's whole list of names, past any limit.

## Cause

Only the store was measured, and only before a file was fetched.

## Fix

The limit counts the share's records too. A mirror asks it before it stores a version's record, also an offered one.

## Cost and limits

A mirror that was within 0.4% or 90 bytes a file of its limit stops at the upgrade until the owner prunes. One at its limit takes no offer, so if it is the only mirror it holds up `share`, as a full disk does. What a record will take is an estimate, so the last can pass the limit by a part of its size.

## Test

`the_records_of_versions_count_though_the_mirror_holds_none_of_their_files` in `tests/cli/mirror_upkeep/limits.rs`.
