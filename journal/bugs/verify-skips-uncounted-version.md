# `mirror verify` does not check a version for which the mirror does not count (open)

## Found by

An independent tester of the operator's tools.

## How it showed

Under release 0.4 a mirror had copied a granted version late, or had been removed and added again. It served that version, though `versions` did not count it. After the upgrade a file of it rotted. `mirror verify` exited 0 and repaired nothing.

## Cause

Checks and repairs go by what the ledger says that a mirror holds, and that release did not note these.

## Fix

None. A repair needs the right to read that version, and the ledger has only the mirror's word that it ever had it. Believing that [let a mirror read versions from before its appointment](../earlier-versions.md). A check with no repair would fail for as long as the grant lives, for a copy that nothing counts on. There was no time to find a proof that a mirror could give.

## Test

`scripts/known-bugs/sharing/verify-skips-uncounted-version.py`, an expected failure. It reaches that state with a copy of another mirror's home.
