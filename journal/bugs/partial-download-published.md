# `share` published the partial files of an interrupted `get`

Area: publishing. State: fixed.

## Found by

An independent tester of a studio's week.

## How it showed

Plates were fetched into a shared folder until the count ran out. Holders then listed `.countdown-HASH.part` and `.blocks`.

## Cause

Those files are closed, so they counted as finished.

## Fix

A name of `.countdown-` and 16 hexadecimal digits is left out and named.

## Test

`watching::the_working_files_of_a_download_are_left_out_and_named` in `tests/cli`.
