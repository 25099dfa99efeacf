# Many paused viewers hold up a link's other listings

Area: people. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A link has the frame range `0-999999`, and 10,000 frames with long names. Sixteen viewers pause in its checksums, and the next has no answer after 8 s.

## Cause

Each listing of that link wants [64 of its 96 MiB](paused-viewer-holds-links-pages.md), and each paused viewer holds 2.

## Fix

None was built. The bound keeps one link's viewers from taking the portal's memory. A waiting request gets 503 after 30 s, and a paused viewer is cut off after 10 minutes.

## Test

`scripts/known-bugs/assorted/paused-viewers-hold-many-listings.py` is expected to fail.
