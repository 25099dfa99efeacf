# `rm -rf` of a watched folder can fail

Area: watching. State: open.

## Found by

[Rebuilding a watched folder](../trying-publishing.md#a-watched-folder-that-is-made-again), where it failed 6 times in 600.

## How it shows

`rm -rf` exits with 1 and says "Directory not empty". A part of `.countdown` is left.

## Cause

`rm` lists a folder once, deletes those names, and then deletes the folder. The watch writes its record after `rm` has listed, so a name is there that `rm` never saw.

## Not fixed

Run `rm -rf` again, or stop the watch first.

## Test

`sharing/rm-fails-beside-watch` in `scripts/known-bugs` is an expected failure. It takes the steps of `rm` itself and waits between them for the watch, so it needs no luck.
A loop around the real `rm -rf` was tried once too. It failed after 35 rebuilds, at `.countdown/show`, but it depends on timing.
