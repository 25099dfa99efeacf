# An old exception undid a new line of the ignore file

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A share had `--exclude '*.mov' --exclude '!final*.mov'`. A later line `/final_nda.mov` left nothing out, with exit 0 and no note.

## Cause

The options ranked above the file, as in git. But here they last, and nobody sees them when writing a line.

## Fix

An exception among the options undoes only other options. A path on which it disagrees with the file stays out, and `share` names it.

## Test

`excludes::an_exception_among_the_options_does_not_undo_a_line_of_the_ignore_file` in `tests/cli`.

## Cost

A share that used `--exclude '!name'` against a line of its ignore file loses that path at its next version, until the exception is moved into the file.
