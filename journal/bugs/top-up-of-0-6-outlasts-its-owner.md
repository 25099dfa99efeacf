# A top-up from release 0.6 outlasts its owner

Area: access. State: open.

## Found by

An independent tester of the operator's tools.

## How it showed

Under release 0.6 an owner grants to a dispatcher, is delegated one read of that, and tops its own capability up by 900. After the upgrade, `owners --remove` leaves it those reads, and does not name them.

`owners --remove` is promised to end what a device gave itself, top-ups included. [former-owner-keeps-own-top-up](former-owner-keeps-own-top-up.md) is called fixed, and neither the changelog nor the known issues have this case. In release 0.6 too: yes.

## Cause

Release 0.6 kept no record of such a top-up, and `enter_format8` does not make one from the audit trail, which has its row. 3 of 3.

## Fix

None. Rebuilding the records from the trail at the upgrade was weighed, and not built. The trail drops old rows, so it could not be complete, and a record that is rebuilt wrongly revokes a running job. `revoke --holder` of the former owner ends those reads.

## Test

`scripts/known-bugs/operator/top-up-of-0-6-outlasts-its-owner.py` is expected to fail. It is skipped unless `OLD_PROGRAM` names release 0.6.
