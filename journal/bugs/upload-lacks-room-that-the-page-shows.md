# An upload lacks room that its page shows

Area: people. State: open.

## Found by

An independent tester of the portal's pages, in Chromium, on release 0.8.

## How it shows

A link has `--writes 500`, and a visitor chooses 300 frames of 21 MB in all. The page says "Too little room", under "Up to 524.3 MB left". Nobody is told what it needs. An unspent link says the same for 13 s while an abandoned upload holds its room.

## Cause

Each file costs at least two units, and the page shows only bytes.

## Fix

None has been tried yet. The rule that a fix must keep:

> A refusal says what is needed, in the unit that the sender can top up.

## Test

None yet. The steps above show it in a browser.
