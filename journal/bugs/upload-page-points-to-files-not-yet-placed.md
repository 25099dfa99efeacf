# The upload page points to files that are not yet in the folder

Area: people. State: open.

## Found by

An independent tester of the portal's pages, in Chromium, on release 0.8.

## How it shows

The receiver is killed just after it has published 1,500 files. The page says "The link's sender has them in the folder", which shows 20 until the receiver restarts.

## Cause

It was not traced.

## Fix

None has been tried yet. The rule that a fix must keep:

> The page promises only what a commit means: that the share has the files.

## Test

None yet. The steps above show it in a browser.
