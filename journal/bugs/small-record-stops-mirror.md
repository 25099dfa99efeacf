# One damaged record of a few bytes stopped a mirror

## Found by

An independent reviewer of assumptions about libraries and the kernel.

## How it showed

With `bound/N-newest` or `sponsors.json` empty, a mirror copied no further version. With one share's file in `titles` empty, `serve` did not start.

## Cause

Each error was passed on to the whole attempt, or process.

## Fix

The pointer counts as absent and is written anew. The sponsors are made again from the appointments. A title is the only record of whose files a store has, and taking it for absent after a restore could serve them under another owner's share. So it is kept twice.

## Test

`a_small_record_that_is_damaged_is_made_again` in `tests/cli/mirror_upkeep/carrying_on.rs`.

## Limits

If both copies of a title are damaged, or `copies.json` is, the error still names the file and stops the peer or its copying. After `sponsors.json` is made again, the copies of ended appointments no longer count towards `--bytes`.
