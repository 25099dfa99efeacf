# Limit refuses sparse file

Area: mirrors. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

A copy that takes 53 KB is refused under a limit of 50 MiB.

## Cause

`require_to_fetch` counted each file's whole size.

## Fix

It leaves out the holes. But only the owner says that there are any, and a file on a disk that compresses seems to have some too. So where the files would not fit without their holes, the mirror measures them as they arrive, and stops once the limit cannot hold. It can pass the limit by what arrives during one such look.

## Test

`holes_do_not_count` in `tests/cli/mirror_upkeep/limits.rs`. `holes_that_are_not_there_count_as_they_are_filled` in `crates/mirror/src/stories/objects.rs` has the guard.
