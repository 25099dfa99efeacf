# `get --delete` accepted the served folder

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

With a capability that showed no file, the owner's three originals were deleted.

## Cause

The served folder was looked up only through a file that was being fetched.

## Fix

The library is asked for the version's folder, before anything is listed.

## Test

`tests/cli/copies/whose.rs`: `originals_are_safe_from_an_older_version_under_any_home`.
