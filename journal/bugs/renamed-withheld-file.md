# A withheld file is published once its folder is renamed

Area: publishing. State: fixed.

## Found by

An independent tester of the known bugs, in release 0.6.

## How it shows

A watch withholds `v003/bids`. The folder becomes `v003_old`, and a follower reads the bid.

## Cause

Withheld paths went by name.

## Fix

The home notes the inode and time of birth of all that is withheld, and a change that has one of those is withheld too. Hashes would catch copies, but a withheld file is never read.

## Test

In `tests/cli`: `excludes::a_withheld_file_stays_out_under_a_new_name`.
