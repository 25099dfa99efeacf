# `--delete` never took a folder that had kept its old spelling

Area: get. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

The share respelled a folder in which the user had a file, so the copy got a twin. Once that file was gone, the old folders stayed for good.

## Cause

Both spellings have one place in the record. The new folder's mark displaced the old one's, which then counted as merely found.

## Fix

A mark stays while its thing is seen to be there, and each run looks into such twins.

## Test

`a_folder_that_kept_its_old_spelling_goes_once_the_users_file_has` in `tests/cli/copies/whose.rs`.
