# Four small wrong answers of `get`

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A file with a second name kept its old mode. A sequence was deleted as another differed only in padding. A link dangled through a second link. A user's `.countdown-notes.part` was deleted.

## Cause

Such a file was passed as equal. Paddings shared a family. Links were followed one step. Any stem made a working file.

## Fix

The file is replaced. Absence is judged for each padding. Links are followed to their end. A working stem is 32 hex digits.

## Test

One each in `tests/cli/copies/whose.rs` and `trouble.rs`.
