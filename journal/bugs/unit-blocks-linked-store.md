# The peer's systemd unit made a linked store read-only

Area: command. State: fixed.

## Found by

An independent tester of the operator's tools, by reading.

## How it showed

The manual lets `HOME/mirrors` be a link to another disk. By systemd's manual, `ProtectSystem=strict` makes that disk read-only, so every copy would fail.

## Cause

The unit allowed writing only in the home.

## Fix

It has `ProtectSystem=full`, which leaves other disks to the rights of the user `countdown`.

## Tried and dropped

`ReadWritePaths=` for the link, as the manual had advised. systemd mounts such a folder on itself, and a mirror would then take an empty mount point for its [mounted disk](unshare-with-store-away.md).

## Cost and limits

The unit no longer keeps a peer from writing where that user may, outside `/usr`, `/etc` and users' homes.

## Test

None: systemd does not run where the tests do. The unit passes `systemd-analyze verify`.
