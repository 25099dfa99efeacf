# The audit counts names that were taken back

Area: writes. State: fixed.

## Found by

The fault audit in CI, with `--short` and seed 1.

## How it showed

"write_leaks_are_bounded: FAILED 1 times: 9a879da3e22dcc26 made 3 names after a receipt for 0". The first guess was a race in the receiver. The record shows none:

| Second | Event |
|---|---|
| 0.0 | The job begins a `put` of `f10` to `f13` |
| 0.6 to 1.1 | All three grantors are killed |
| 1.0 to 9.8 | Every look at the receiver's folder meets `f10`, `f11` and `f12` |
| 10.0 | The grantors are back, and the `put` exits 6 |
| 10.1 | The folder no longer has the three. No later look meets them, and no look at a version or a mirror ever did |
| 13.8 | The capability's revocation is asked for |
| 13.9 | The receipt says 0, and the audit lists the folder |

## Cause

There are two.

**The check was wrong.** It took every name that was ever seen, less those in the folder at the receipt, for names made after the receipt. That held while no name left the folder. Since release 0.6 a receiver takes back what it cannot publish, so three names that were made 13 s before the revocation counted as made after it.

**The receiver should not have given up.** Its log has "no majority of the grantors is reachable ... One says: its machine has rebooted". When a call ran out of time, the link reported the last grantor that had turned the device away, as a final refusal. It did so also for a command that another grantor had read, and might yet commit. The log does not say which call of the publication got that answer.

## Fix

The check excuses a name only if no version, mirror or exit 0 ever had it, and every look that met it in the folder began before the audit had listed that at the receipt. Any name that is there for a later look still counts. The kept record passes now.

The link reports a command that a grantor may have read as undecided. The receiver then keeps the files and their unit, and publishes them once there is a majority. A question that is turned away still gets the grantor's reason, and the receiver still takes the files back then, which is safe: no version was sent.

## Test

`scripts/fault-audit/doctored.py` has this history in its sound record, which the old check fails. Three spoiled records must fail: the name is seen after the receipt, is in a version, or is confirmed.

`crates/link/tests/stories.rs`, `a_command_that_a_grantor_has_read_stays_undecided_whoever_turns_the_device_away_later`.
