# A killed Python job's `put` replaced its retry

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

A job was killed with its process group. Its `put` lived on, and replaced the file that the retry had been confirmed.

## Cause

The command ran in a session of its own, and nothing tied it to its caller.

## Fix

It ends with its parent, or when a pipe that the caller holds is closed. An interrupted call kills it. See [the rule](../what-a-program-meant.md).

## Test

`test_no_put_outlives_its_call` in `python/tests/test_closing.py`.
