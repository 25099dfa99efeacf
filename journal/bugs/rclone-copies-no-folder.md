# `rclone copy` exited 0 with nothing, or with a listing in place of a folder

Area: gateway. State: fixed.

## Found by

Leads of independent testers of reading and of links.

## How it showed

rclone 1.60 saved a gateway's JSON or a portal's page under the folder's name, also for a symbolic link to a folder. From the bare URL of a link with `--path` it copied nothing.

## Cause

rclone takes any name that answers 200 for a file, and does not ask for HTML. It follows only links to names just below a page, and a link's own page skips the folders on the way.

## Fix

rclone is known by its `User-Agent`. It gets a redirect for a folder with no slash, pages from a gateway, and a link's real top. If it fetches a folder as a file all the same, as it does a linked one, it gets 400 and fails.

To redirect every tool would make plain `curl` save nothing and exit 0.

## Test

`tests/cli/portal/rclone.rs`, with the real rclone.
