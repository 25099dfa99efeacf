# The delivery guide's wget lost files, and exited 0

Area: people. State: fixed.

## Found by

Independent testers of links, and of outside tools.

## How it showed

Behind a proxy with a `robots.txt` it fetched nothing. It cut names at 236 bytes, so one file replaced another. It saved `p%20c` as `p c`, and dropped `.countdown-notes`.

## Cause

The command obeyed robots, and rejected too wide a pattern. No option that was found keeps wget from changing those names.

## Fix

The command is mended. The portal answers 406 to a recursive wget for a name that it would change, so it exits 8 and names the file. One archive of the folder would need no such rule, but is a new feature.

## Test

`tests/cli/portal/folders.rs`, `the_guides_wget_saves_each_name_as_it_is_or_fails`. No test has a proxy with a `robots.txt`.
