# A rebuild's second `share` exits with 0 and keeps removed files

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A rebuild of a mirrored share exits with 2, as a removed file stays. The same command then exits with 0, and says that the folder is behind. The file is still served.

In release 0.6 too: no.

## Cause

docs/publishing.md, exit 2 for a rebuild. Spared rows become `Former`, which `may_be_a_rebuild` does not count. 2 of 2. Not in 29f9abc1.

## Fix

The record keeps the doubt, and every `share` exits with 2 until it is answered. [The rule](../emptied-folders-ask.md) has the options.

## Test

`in_a_main_folder` in `tests/cli/slips_and_twins.rs`.
