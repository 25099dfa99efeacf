# Any new ignore line lets a stray link withdraw published files

Area: publishing. State: fixed.

## Found by

An independent tester of the last fixes, at ff09c4dc.

## How it showed

A stray link led a pattern to published files, and the watch waited. After `*.bak` was added to `.countdownignore` it excluded those files, and they stayed out when the link had gone. This came with [the search behind links](exclude-through-link-exposes.md).

## Cause

`has_new_rules` is true for any change of the rules, and not only for the pattern that leads through the link.

## Fix

A published file leaves the share only if the patterns of the last version do not name it, and the new ones do. See [withheld paths](../withheld-paths.md).

## Test

`excludes::a_stray_link_withdraws_nothing_whatever_line_is_added_beside_it` in `tests/cli`.
