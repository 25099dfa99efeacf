# Python's `walk` lost its version to the reads in its own loop

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

On a following capability, a loop read each file that `walk` gave. After 64 new versions in one folder, the walk raised `ReplacedError`, though none of its files had changed.

## Cause

The gateway kept the last 64 versions that it had answered from, and each read in the loop added the newest.

## Fix

It remembers 1,024, as many as a capability can read. Only the 64 that requests last named keep their listings, so memory grows by little.

## Test

`one_version::a_reader_stays_in_its_version_while_others_read_a_hundred_later_ones` in `tests/cli`.
