# A draft from a backup overwrites a colleague's work

Area: writes. State: open.

## Found by

An independent review of the design, on release 0.8.

## How it shows

An artist's fetched folder is backed up with a draft in it, which she then gives up. A colleague submits that file, and she fetches it. She restores the whole backup with `rsync -a`, and submits. The draft replaces the colleague's work, and `submit` exits with 0. The backup cannot hold her copy's record, which is in her home. docs/editing.md says that this needs `--allow-revert`.

## Cause

From reading release 0.8. The record of `share` travels with the files. That of `submit` is in the home, so it describes what the device last fetched, and not what the folder has.

## Fix

None has been tried yet. The rule that a fix must keep:

> A folder that can publish has one base, and it lies in the folder. A test of dates is no substitute.

## Test

`scripts/known-bugs/writes/restored-draft-overwrites-a-colleague.py` is expected to fail.
