# A hung home lets a device go back a version

Area: mount. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A device has two mounts of one following capability, and its home hangs. One mount is held up for a moment while a version comes. A program reads the new file in the other mount, and then the old one in this. docs/capabilities.md says that a device never goes back, and docs/mount.md that it may here.

## Cause

From reading release 0.8. The device's newest version is a file in the home. The manual states this as a limit.

## Fix

None has been tried yet. The rule that a fix must keep:

> A device never reads an older version after a newer one.

## Test

`scripts/known-bugs/readers/hung-home-lets-a-device-go-back.py` is expected to fail. It depends on timing, so a pass does not fail CI.
