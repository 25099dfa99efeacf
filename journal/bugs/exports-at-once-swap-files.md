# Exports into one folder at once give files the wrong bytes

Area: mirrors. State: fixed.

## Found by

The fault check, which ran two by accident. It came with `mirror export`.

## How it showed

Three exports of 200 files ran into one folder. In four runs, 29 to 59 files had another's bytes. One export exited with 0. The manual invites this, as several partial mirrors may export into one folder.

## Cause

All used the same names for their drafts. One replaced a draft that another had hashed and was about to rename.

## Fix

Each export has a folder of drafts with a random name, and they take turns by a lock on the destination. Where that lock does not reach another machine, the later export removes the earlier one's drafts, which fails and can be repeated. That was not tried.

## Test

`exports_into_one_folder_at_once_give_each_file_its_own_bytes` in `tests/cli/mirror_upkeep/exports.rs`. Its story showed the bug as a script.
