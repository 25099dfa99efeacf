# An edit of a file that is now excluded blocks `submit`

Area: writes. State: open.

## Found by

An independent tester of editing, on release 0.8.

## How it shows

An artist's copy has an autosave that got into the share. The owner excludes such files. Her program writes the autosave again, and she changes a plate. `submit` publishes nothing and exits with 2, also after `get --delete`, and tells her to give the file another name. An excluded name is to be left out with a note.

## Cause

From reading release 0.8. `changes_in` in `crates/client/src/put/submission.rs` asks about excludes only for names that the copy does not know.

## Fix

None has been tried yet. The rule that a fix must keep:

> An excluded name is left out with a note.

## Test

`scripts/known-bugs/writes/excluded-edit-blocks-submit.py` is expected to fail.
