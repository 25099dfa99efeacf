# A top-up from release 0.6 outlasts its owner

Area: access. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Under release 0.6 an owner grants to a dispatcher, is delegated one read of that, and tops its own capability up by 900. After the upgrade, `owners --remove` leaves it those reads, and does not name them.

`owners --remove` is promised to end what a device gave itself, top-ups included. [former-owner-keeps-own-top-up](former-owner-keeps-own-top-up.md) had left this case. In release 0.6 too: yes.

## Cause

Release 0.6 kept no record of such a top-up, and `enter_format8` did not make one from the audit trail, which has its row. 3 of 3.

## Fix

At the upgrade, `index_issuers_top_ups` makes the records from the trail, for reads and for leaves. The upgrades to formats 6 and 7 do the same. It takes only the rows that release 0.6 skipped, those by the grant's own issuer. A grant's issuer never changes, so nothing counts twice.

Six delegations were topped up under release 0.6, among them a renewed one and one that was passed on. After the upgrade, `owners --remove` left each as it does when this release plays it all. A job's top-up stayed. `remove --transfer-to` gave the same results as without the fix.

If release 0.6 has already removed the owner, repeat `owners --remove` to take the reads back. The upgrade itself only [shuts that device out](former-owner-of-0-6-keeps-team-access.md) of a team's capability that keeps such a top-up, and the other members read on.

The trail keeps two million rows, so an older top-up is [recorded nowhere](unrecorded-top-up-outlasts-its-owner.md).

## Test

`a_former_owner_loses_what_it_added_under_its_own_grant_in_release_0_6_and_no_more` in the ledger's `endings/upgraded.rs`. The tester's script passed 3 of 3 with release 0.6.
