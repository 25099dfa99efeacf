# A used-up plain grant vanishes from its share's name

Area: command. State: fixed.

## Found by

An independent tester of reading, on release 0.8.

## How it shows

A device has two plain grants, and one is used up. By name, that one's shot exits with 3, and `get` and `run` exit with 0 without it. If it was the newer of two versions, `get --delete` takes a copy back to the old one.

## Cause

`of_kind` dropped every used-up pinned grant beside a live one, whatever its version and paths. No doubt was left to report.

## Fix

It is dropped only if the others have all its paths, in its version or a later one. See [the design](../each-part-for-itself.md).

## Test

`editing::by_name::a_used_up_plain_grant_is_left_out_only_once_it_is_replaced`, and the test after it for the other side.
