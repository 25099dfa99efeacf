# Farm guide starts mirrors on loopback

Area: mirrors. State: open.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

The farm's guide says to run `countdown serve` on each mirror. With no relay, no job can reach them. `mirror add` exits 0, with a note.

## Cause

docs/guides/farm-behind-mirrors.md lacks `--listen`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/studio/farm-guide-starts-mirrors-on-loopback.py` shows it.
