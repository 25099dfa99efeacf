# A watch published a file that was being written as deleted

Area: watching. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

`share` was refused because a file was being rendered again, and the owner started a watch. Followers then got exit 3 for that file, and the mirror's tree lost it.

## Cause

An unfinished file kept its row in the library's latest run. That was the refused run, which is stored to spare the next its hashing, and lacks the file.

## Fix

The latest run now gives only hashes. An unfinished file keeps its row in the group's newest version, or in the device's base if the library lacks that version.

## Test

`watching::a_file_that_a_plain_share_refused_stays_as_it_was_under_a_watch` in `tests/cli`.
