# `unshare --revoke` deletes tagged versions with no word

Area: pruning. State: fixed.

## Found by

A review of the known bugs.

## How it shows

`unshare` refuses because capabilities are live, and advises `--revoke`. That also deleted the tags, and the mirrors' only copies of their versions.

## Cause

The check for another copy is about the newest version alone, and one option answered two questions.

## Fix

`unshare --revoke` exits with 2 while an earlier version has a tag, unless `--last-copy` is given.

## Test

`a_tag_keeps_its_version_from_every_prune_and_can_be_granted` in `tests/cli/history/tags.rs`.
