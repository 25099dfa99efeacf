# Small faults of the portal's pages

Area: people. State: open.

## Found by

An independent tester of the portal's pages, in Chromium, on release 0.8.

## How it shows

On the upload page:

- A revoked link keeps its drop zone, and the downloader's advice.
- A frozen portal shows "Sending…" for 25 s.
- Focus is lost after each upload.
- A revoked upload's bytes stay on the portal's disk until the next upload.
- `link --writes` does not say that nobody receives the share.

On the page that lists files:

- After a revocation, Download stays on "Waiting…".
- The full-page "used up" outlasts a top-up.
- `?from=9000` says "5000 files · 18.9 kB of 3".
- A broken link looks like a good one, and runs of spaces collapse.
- Escape closes no notice, and the notice for ProRes names no file.
- The pager is only under 2,000 rows.
- Each new list logs an error of the Content Security Policy.

## Cause

They were not traced.

## Fix

None has been tried yet. The rule that a fix must keep:

> The page shows the link's present state.

## Test

None yet. The steps above show it in a browser.
