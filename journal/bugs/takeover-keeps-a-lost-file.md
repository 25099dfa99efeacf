# Sharing an export with an earlier take keeps the lost file in the share

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it shows

The owner is lost, and the mirror lacks a file. After `mirror export --earlier-takes`, `share` and `grant` exit with 0, and the file cannot be read.

## Cause

The export recorded the earlier take as fetched, so `share` took the folder for merely behind at that path.

## Fix

The record has the version's own file, so the earlier take is a change. `share` asks for `--allow-revert` and then publishes it. A lost file with no earlier take is not recorded, since another mirror may yet export it into the same folder.

## Test

`a_takeover_from_an_export_publishes_the_earlier_take_of_a_lost_file` in `tests/cli/pruning/confirmed_copies.rs`.
