# A withheld change stops every other owner

Area: publishing. State: fixed.

## Found by

An [independent tester](../trying-access.md) of access and watches.

## How it showed

A watch withheld a change to a published file. A second owner, whose copy had that file as published, edited another one and was refused. The error advised `--allow-exposure`, which would have released the private change.

## Cause

A device that lacked the newest version's catalog took every file at a withheld path for changed.

## Fix

The [rule of publishing](../../docs/publishing.md#the-rule) already works out how a version differs from the newest, on any device. Withholding now uses that list, and its own comparison is gone.

## Test

`a_withheld_change_holds_up_no_other_owner_whose_copy_lacks_it` in `tests/cli`.
