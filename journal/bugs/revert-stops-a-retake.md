# After a `revert`, a job cannot deliver to the reverted paths

Area: writes. State: fixed.

## Found by

[A week of editing](../a-week-of-editing.md).

## How it showed

A job's bad frames are reverted. Its retake exits with 2, also with `--replace --allow-revert`, and nothing is lost. An artist's `submit` is refused too if it makes a reverted folder again empty, or puts a file in that folder's place.

## Cause

`revert` changes no folder, so the receiver's folder still has the bad frames. The receiver judges a change by the share only if the writer names the exact file that it replaces, as `submit` does. It judges a `put`, and every folder, by its own disk.

## Fix

[The receiver catches up at a delivery's paths](../a-folder-that-is-behind.md). A reverted file is no longer the job's own, so the retake needs `--replace`, and `--allow-revert` if it has the reverted bytes.

## Test

`a_retake_follows_a_revert_and_the_bad_take_comes_back_only_if_asked` in `tests/cli/writes/behind.rs`.
