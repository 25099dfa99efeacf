# A read while the disk was away stopped a version until a restart

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`HOME/mirrors` was a link to a disk that was away for a moment. A read then exited 7. With the disk back and verified, the mirror still served nothing of that version.

## Cause

A store that could not be resolved kept its link in its path. Loaded folders remembered that path, and files are opened through no link.

## Fix

Links are followed as far as they lead, so a store has the same path with and without its disk. A disk that came back at another place still showed it, so a read that fails also asks whether the store has moved. If so, the loaded folders go and it is tried again.

## Cost and limits

Each read that fails resolves one path.

## Test

`a_read_while_the_disk_is_away_does_not_outlast_its_return` in `tests/cli/mirror_upkeep/own_stores.rs`. It changed or deleted every file of its folder, so it failed once such a folder counted as emptied. A third file now stays untouched.
