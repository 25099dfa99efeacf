# A share's first ignore file is taken for outdated

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries. It came with [the rule by harm](../emptied-by-harm.md), and no release has it.

## How it showed

An owner wrote the first `.countdownignore` in a download, and ran `share --path`. It exited with 0, but the listed file was still served. The same happened in a main folder that had lost its record.

## Cause

Every unrecorded text in a folder that was never shared whole counted as one that a job's folder came with.

## Fix

While the share has no text, the folder's applies if it lists a published file that the folder has under its `--path`. The record tells what is published, and so does the newest version if the device has that. The run is still refused if the text would also take out a file that the folder lacks.

## Test

`a_first_ignore_file_withdraws_a_file_from_a_download_or_a_folder_with_no_record` in `tests/cli/fetched_copies.rs`.
