# A teammate's plain `put` overwrites a submitted edit

Area: writes. State: fixed.

## Found by

Two independent testers, of editing and of a studio's week.

## How it shows

Two members share their team's edit grant, and change one script. The first submits. The second is refused by `submit` and by `put --replace`. A plain `put` then overwrites the first one's work, and exits with 0.

## Cause

Every file of a member was the team's own, so that one node can redo another's frame.

## Fix

A file that comes from a copy, under a grant that may overwrite, is its member's own. It stays so through that member's later `put`.

The first plan made it so for every exact base. But under a grant without `--overwrite`, no teammate could then have edited the file at all. Giving a plain `put` its copy's base was also weighed: under an edit grant that replaces others' files with no `--replace`.

Files that release 0.8 logged stay the team's. After a change of receiver, a member needs `--replace` or `submit` for its own edit.

## Test

`an_edit_is_its_members_own_and_a_plain_put_is_the_teams` in `tests/cli/writes/unshared.rs`.
