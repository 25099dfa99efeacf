# After a `revert`, a job cannot deliver to the reverted paths

Area: writes. State: open.

## Found by

[A week of editing](../a-week-of-editing.md).

## How it showed

A job's bad frames are reverted. Its retake exits with 2, also with `--replace --allow-revert`, and nothing is lost. An artist's `submit` is refused too if it makes a reverted folder again empty, or puts a file in that folder's place.

## Cause

`revert` changes no folder, so the receiver's folder still has the bad frames. The receiver judges a change by the share only if the writer names the exact file that it replaces, as `submit` does. It judges a `put`, and every folder, by its own disk.

## Earlier attempts

None was built. Asking the share about every `put` would cost each farm's delivery a look-up, and leave folders as they are. The cure is for the receiver to bring its untouched files up to date, which would also give the reverted files a second copy.

Until then, run `get --delete --replace` in the receiver's folder, move away the files that it names, and `share` the folder.

## Test

`scripts/known-bugs/writes/revert-stops-a-retake.py` is expected to fail.
