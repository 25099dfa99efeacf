# Folders of many subfolders took a peer far past its limit on memory

Area: serving. State: fixed.

## Found by

An independent tester of the clients, as a lead.

## How it showed

A folder of 5,000 subfolders was read in 360 versions. The publisher grew steadily to 975 MiB, against [a limit of 320](../loaded-folders.md) for its folders.

## Cause

A folder's size counted its rows, but not what they keep elsewhere in memory. For a subfolder that is about twice as much again. Links' targets and other spellings were left out too.

## Fix

Those are counted. The same run then stays between 369 and 391 MiB from version 180 on.

## Cost

Fewer such folders stay loaded.

## Test

`what_rows_keep_apart_from_the_folder_counts_as_its_memory` in `crates/content/src/library/stored_folder.rs`.
