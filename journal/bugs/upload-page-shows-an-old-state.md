# The upload page shows an old state

Area: people. State: open.

## Found by

An independent tester of the portal's pages, in Chromium, on release 0.8.

## How it shows

"Up to N left" stays after the link is used up or revoked. A visitor delivers after "A file has changed", and reloads. "An upload was not finished" comes back, and invites a second delivery.

## Cause

From reading release 0.8. The key of the first try is never removed. The stale count was not traced.

## Fix

None has been tried yet. The rule that a fix must keep:

> The page shows the link's present state.

## Test

None yet. The steps above show it in a browser.
