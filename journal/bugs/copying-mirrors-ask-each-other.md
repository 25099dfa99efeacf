# Mirrors that all lacked a file kept each other waiting

Area: mirrors. State: fixed.

## Found by

An independent check of faults under load.

## How it showed

Four full mirrors had lost the publisher, and their reader had not. Reads took 7 s, and one was refused after 13.

## Cause

Each mirror told the next after half a second that it was still fetching, which counted as progress, although no source answered any of them.

## Fix

A mirror says that only while a source answers, and one that has said "no source" is none. See [what a mirror tells a reader](../stalled-mirrors.md).

## Test

`mirrors_that_all_lack_a_file_do_not_take_each_other_for_sources` in `tests/cli/on_demand/stalls.rs`.
