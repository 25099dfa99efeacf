# `get --delete` deleted files that the device served as another share

Area: get. State: fixed.

## Found by

A lead of an independent tester of the fixes to reading.

## How it showed

A copy of `reel` was shared as `delivery`. A frame then left `reel`, and `get --delete` deleted it with exit 0. Holders of `delivery` could no longer read it, and no copy was left.

## Cause

`get` had written the file, so it was free to delete it. [The refusal of served folders](served-folder-not-refused.md) looked only at the capability's own share.

## Fix

The guard spares each file that is in the newest version of another share on this device, whether the served folder is the destination, holds it or lies in it.
It asks when the first file is about to go, in each update, so a watch also spares what is shared after its start. `--replace` is the way through for a copy that is passed on.

A tester of the fix was refused for a share that another owner had ended. So if any such file is found, the group is asked which shares the device still owns or serves. With no answer, all are spared.

The cost: an update that deletes or replaces anything reads the newest record of each other share on the device.
Earlier versions were not read, as a watched share can have a hundred thousand. That [lost granted files](get-deletes-granted-version.md).

## Test

`copies::whose::what_is_served_as_another_share_is_neither_deleted_nor_replaced` and `a_watch_spares_what_is_shared_after_its_start_until_that_is_unshared` in `tests/cli`.

## Tried and dropped

Refusing the whole destination was rejected by argument. A job that keeps its inputs current and shares its output from the same folder would be refused.
