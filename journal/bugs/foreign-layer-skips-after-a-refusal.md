# A third party's layer skips bytes when a refused read is repeated

Area: python. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A library's reader joins several reads of an open file, and one is refused. The program repeats its call after a top-up, and gets bytes from further on.

## Cause

The layer drops what it had gathered, as it would over any file whose read fails. The standard library's layers are known by the stack, and their file then reads no more.

## Fix

None. Such a layer makes the same calls as a program that keeps what it has read, and rightly repeats the refused read.

Ending every file at its first failed read was tried. It broke that promise: `test_after_a_top_up_the_same_file_carries_on` and `test_an_interrupted_read_keeps_its_position` failed.

## Test

`scripts/known-bugs/assorted/foreign-layer-skips-after-a-refusal.py` is expected to fail.
