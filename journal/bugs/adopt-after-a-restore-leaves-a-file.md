# After a restore, `get --delete --adopt` leaves a withdrawn file

Area: get. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

A copy has lost its record, and the group is restored. `get --delete --adopt` exits 0, and neither deletes nor names a file that has since been withdrawn. A copy that was only copied elsewhere is cleaned.

## Cause

`earlier_marks` asks the group which share each cached listing is of, and a restored group knows no earlier capability.

## Fix

None has been built. Using all such listings was weighed: it would delete a file that came from another share. The cache must record each listing's share, which would not help those that exist.

## Test

`scripts/known-bugs/operator/adopt-after-a-restore-leaves-a-file.py` is expected to fail.
