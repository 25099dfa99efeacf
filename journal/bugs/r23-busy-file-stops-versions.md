# One busy file kept every version from a mirror

Area: watching. State: fixed.

## Found by

Noted in this journal, and shown on the real programs by an independent tester.

## How it showed

Under a watch, 8 MiB were overwritten five times a second, on 100 Mbit/s. In 20 s the mirror's tree got 0 of 94 new frames, and most reads of that file exited 7.

## Cause

A watch kept the recent states only of files up to 1 MiB. A larger one had changed before any mirror could fetch it. The copies were also taken before hashing, so they could be of another state than was published.

## Fix

It also keeps a larger file whose last state stood for under a minute, within a quarter of the free disk. A first fix had a limit of 1 GiB, which left out files of over 256 MiB. The room now grows to four states of the busy files. It copies after hashing, and a file that has changed by then waits for the next version.

## Test

`a_mirror_completes_a_version_whose_large_busy_file_was_overwritten_again` in `tests/cli/busy_mirrors.rs`.

## Tried and dropped

The tester proposed to publish no later state until a mirror has the last. One slow or dead mirror would then hold the file back from all readers. That was not built.

## Limits

A busy file of over a sixteenth of the free disk is not kept, and neither is a state that has been pushed out before a mirror has fetched it, which no bounded disk can prevent. No version that has such a file is completed until the file rests. The publisher writes each kept state once more.
