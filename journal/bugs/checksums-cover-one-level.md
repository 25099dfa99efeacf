# A folder's checksums cover only one level

Area: people. State: open.

## Found by

An independent tester of the portal's pages, in Chromium, on release 0.8.

## How it shows

The checksums of a folder that has subfolders cover one level, with no word of it. A folder of folders has none.

## Cause

It was not traced.

## Fix

None has been tried yet. The rule that a fix must keep:

> A list of checksums covers the whole folder, or says what it leaves out.

## Test

None yet. The steps above show it in a browser.
