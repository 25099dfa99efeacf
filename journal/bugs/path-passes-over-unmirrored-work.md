# After a restore, a job passes over later work that no serving peer has

Area: restore. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

A folder publishes after the backup, and another owner later still, while the first device is off. After the restore only that device serves. Its `share --path` exits with 0, and the share lacks the other owner's work. That work stays in the other folder and on its mirror.

## Cause

Only the peers that are off know of that version.

## Fix

[Asking the serving peers](path-passes-over-still-later-work.md) was the attempt. No more can be known: the device sees the same whether or not the absent peers have later work. Refusing whenever one is off would stop the ordinary job of the server that has the latest files. Start every mirror and owner before the first `share`.

Those were the first attempts. The first `share` now [hears every owner and full mirror](../taking-up-later-versions.md), or exits with 6 until `--without` names it, and builds on the owners' latest version. The cost is the one that was feared: after a restore, a job waits for a device that is off.

## Test

`a_job_waits_for_every_owner_and_mirror_and_then_builds_on_their_work` in `tests/cli/restore/taking_up.rs`.
