# After a restore, a job passes over later work that no serving peer has

Area: restore. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

A folder publishes after the backup, and another owner later still, while the first device is off. After the restore only that device serves. Its `share --path` exits with 0, and the share lacks the other owner's work. That work stays in the other folder and on its mirror.

## Cause

Only the peers that are off know of that version.

## Fix

[Asking the serving peers](path-passes-over-still-later-work.md) was the attempt. No more can be known: the device sees the same whether or not the absent peers have later work. Refusing whenever one is off would stop the ordinary job of the server that has the latest files. Start every mirror and owner before the first `share`.

## Test

`scripts/known-bugs/operator/path-passes-over-unmirrored-work.py` is expected to fail.
