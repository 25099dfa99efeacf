# A watch splits a rename, and keeps a job's old name

Area: publishing. State: fixed.

## Found by

`nor_are_its_renames_under_a_watch`, which failed once on a machine with ten times as much load as cores.

## How it showed

A job's folder renames `take` to `old`, and another folder to `take`. The watch asked about the three files that `take` had lost, and kept their old names until it was answered.

## Cause

Each name waited for its own 100 ms of quiet, so the two names of one rename could go into two versions. They then look like a new file and a loss, and a job's loss is a question. This was read from the code, and from what the watch said.

## Fix

The names of a rename wait for each other, for at most the 10 s that any path waits.

## Test

The test in `src/watcher/hints.rs`.
