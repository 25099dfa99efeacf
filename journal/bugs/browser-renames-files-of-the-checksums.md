# The checksums name files that the browser has renamed

Area: people. State: open.

## Found by

An independent tester of the portal's pages, in Chromium, on release 0.8.

## How it shows

A visitor downloads the checksums, and files with `:`, `?` or `"` in their names, or a leading dot. `b3sum --check` fails for 9 of 21. Nothing says why.

## Cause

The browser renames such files as it saves them.

## Fix

None has been tried yet. The rule that a fix must keep:

> True downloads pass the check, or the page says why they will not.

## Test

None yet. The steps above show it in a browser.
