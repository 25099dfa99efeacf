# A used-up grant blocks a later, narrower one

Area: reading. State: open.

## Found by

An independent tester of the fixes to reading, after release 0.8.

## How it shows

A device has used up a plain grant of the whole share. It then gets an edit grant of one shot, in a later version. `cat`, `ls` and `get --path` by name ask only for that shot, which the new grant has whole. They are to work.

## Cause

From reading. `is_replaced` (`crates/client/src/names.rs`) needs all of the old scope covered. `reader_at` and `reader_of` (`src/naming.rs`) do not ask whether it is replaced for the wanted paths. It came with [the fix for used-up grants](used-up-plain-grant-vanishes.md).

## Fix

None has been tried yet. The rule that a fix must keep:

> Reading by name gives what reading each path under its own capability would.

## Test

`scripts/known-bugs/readers/used-up-grant-blocks-a-later-narrower-one.py` is expected to fail.
