# An old copy undoes the artist's own submission

Area: writes. State: open.

## Found by

An independent tester who worked a studio's week from the manual, on release 0.8.

## How it shows

On Monday an artist copies her fetched folder to a laptop with `rsync -a`. On Tuesday, in the studio, she submits a change and a deletion. At home she edits another file on the laptop, and copies all back with `rsync -a`. `submit` sends Monday's bytes, with Monday's dates, over Tuesday's, and brings back the deleted file. It exits with 0. docs/editing.md says that what may come from an old copy or a backup needs `--allow-revert`.

## Cause

From reading release 0.8. `Fetched::undoes_only_itself` in `crates/copies/src/fetched.rs` lets a copy take back its own change, even when the file's date is older than that change.

## Fix

None has been tried yet. The rule that a fix must keep:

> Every publisher gets the manual's questions about old copies, from one function. A date may raise a question, and never waives one.

## Test

`scripts/known-bugs/writes/laptop-copy-undoes-own-submit.py` is expected to fail.
