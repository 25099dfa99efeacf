# The guide's wget line deleted delivered files

Area: people. State: fixed.

Fixed before any release.

## Found by

[Trying links](../trying-people.md), with `diff -r` after the line that "fetches every file".

## How it showed

Each shared `index.html` was missing, though the audit called it delivered. A symbolic link to a folder became a file of that name, which held the portal's page.

## Cause

wget saves a folder's page as `index.html`, so the line rejected that name, and wget deletes what it rejects. A listing does not say whether a symbolic link leads to a folder, so its address has no closing slash.

## Fix

The line gives pages a name of their own with `--default-page`, and rejects that. With `-E` the page of a linked folder is saved as `NAME.html`. Shared HTML keeps its name, as it is never sent as HTML.
A redirect would not do, since wget names a file by the address that it asked for. Resolving every symbolic link would cost units for each page.
Test: `guides::a_client_gets_a_delivery` now delivers an `index.html`.
