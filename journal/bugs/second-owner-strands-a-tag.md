# Once a second owner has published, a receiver does not serve its replaced files

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

The mirror is off while a take is tagged and replaced, and a second owner publishes. When the mirror is back it cannot copy the tagged file, although the receiver has it.

## Cause

The library looked for a replaced file only if the newest version's file lay in the same folder. An earlier publisher has that one in its store.

## Fix

It looks for a replaced file whenever the copy in a shared folder fails. Every read is verified, so the look needs no reason.

## Test

`a_mirror_gets_a_tagged_take_from_a_receiver_that_is_no_longer_the_publisher` in `tests/cli/pruning/replaced_files.rs`.
