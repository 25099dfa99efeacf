# A delivery applied an edit of `.countdownignore` that nobody had shared

Area: writes. State: fixed.

## Found by

A [trial of writes](../trying-writes.md). It was first left as a stated limit.

## How it showed

An owner added `/cache` to the ignore file, and did not share. A job then put one frame elsewhere, and the new version lacked all of `cache`.
The line had also become the share's rule, so taking it out again needed `--allow-exposure`.

## Cause

A receiver publishes as `share --path` does, which reads the ignore file and applies a new line to the whole share. That is right when an owner types the command. A delivery comes when a writer chooses.

## Fix

A delivery takes the text that the ledger names, from the copy in the receiver's home. That text decides both which names a writer may use and what the version leaves out.
The folder's file is only one more place to look for that text, as when another owner has shared it.

Refusing deliveries while the file differs was not chosen: a half-made edit would stop a farm.

## Test

`writes::a_delivery_goes_by_the_published_excludes_whatever_the_ignore_file_says_now` in `tests/cli`.
