# `submit` and `put` published half of a file that was being written

Area: writes. State: fixed.

## Found by

Three independent testers, each by itself: of outside programs, of the code, and of a studio's week.

## How it shows

An exporter has `cut.mov` open, and is between two writes. The artist submits some other work. Readers now get half a movie, and `submit` exits with 0. With ffmpeg it was the first 48 bytes.

## Cause

`put/plan.rs` only compared stamps before and after sending. A writer that pauses changes no stamp. `share` has long asked the kernel.

## Fix

Both commands hash through `put/reading.rs`, which asks the `Writers` of `share` and gives the same 3 s. See [the rule for reading a disk](../deliveries-read-a-disk-as-share-does.md) for what is exempt, and why.

## Test

`editing::disks::a_file_is_sent_only_once_its_writer_has_closed_it`, and for the other side `an_open_file_that_is_unchanged_or_excluded_or_the_commands_log_holds_nothing_back`.
