# Git and rsync took a sole owner's record

Area: publishing. State: fixed.

## Found by

[A trial of the rule of publishing](../trying-publishing.md), before its release.

## How it showed

After `rsync --delete` or `git clean` a deletion was not published, and an edit was refused. Where git had committed the record, a checkout of an earlier commit was not published.

## Cause

A folder with no record was new, and one with an earlier record was behind.

## Fix

The record has a `.gitignore`. A folder from which all of the newest version is served goes on from that version.

## Test

`publishing::a_sole_folder_goes_on_when_a_tool_has_deleted_its_record` in `crates/content`, and `job_folders::git_neither_commits_nor_cleans_the_record` in `tests/cli`.
