# Stale folder undoes new time

Area: publishing. State: open.

## Found by

An independent tester of publishing.

## How it showed

One owner publishes a file's new time. Another's untouched copy puts the old time back.

## Cause

`content/src/base/rule.rs`: the record has no times, so the scanned row always wins. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/publishing/stale-folder-undoes-new-time.py` shows it.
