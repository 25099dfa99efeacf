# `owners --remove` of a lost publisher dismissed every mirror

Area: access. State: fixed.

## Found by

An independent tester of the fixes to owners and removal.

## How it showed

The pinned grants that were said to stay exited 6. The fix of [a former owner's mirrors](former-owners-mirror-follows.md) had brought this.

## Cause

The leaver itself was counted as the other copy of the newest version.

## Fix

Mirrors are judged after the ownerships have ended, and a publisher that is no owner does not count.

## Test

`crates/ledger/tests/ledger/endings/roles.rs`, `a_publisher_that_loses_its_ownership_is_not_counted_on_for_the_last_copy`.
