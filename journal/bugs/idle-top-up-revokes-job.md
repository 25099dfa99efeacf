# Taking back a top-up revoked a job that had used none of it

Area: access. State: fixed.

## Found by

An independent tester of the fixes to roles. [The fix of top-ups](top-up-outlasts-its-owner.md) brought it.

## How it showed

The studio granted 40 reads, and a contractor added 1,000. The job read 10 files, and the contractor was removed. The job was revoked, as 48 spare units rested on a peer. 14 s later its count would only have been lowered.

## Cause

A count was lowered only by units that are free. The ledger cannot tell whether those on a peer are spent.

## Fix

What is not free becomes a debt, in `ledger/src/units/debts.rs`. The leader recalls the units, and those that come back pay the debt before any read gets them. Those that the peer spends instead are written off, so a later top-up is not eaten.
The receipt and `--wait` count the windows that owe, so that leak is stated as any other is. A reserved child's debt counts as on its way back to the parent.

| Other options | Against it |
|---|---|
| Take what is free, and leave the rest | The leaver's units come back and can be read for good, and no receipt counts them |
| Wait for the units before removing | Whoever keeps reading delays a removal |
| Let any unit that is out below a count cover its debt | A reserved child's units go back to the child, which would keep the leaver's reads |

## Test

In `crates/ledger/tests/ledger/endings/top_ups.rs`: `reads_that_rest_on_a_peer_are_recalled_and_the_job_keeps_its_own`, `what_a_child_owes_counts_for_its_parent`, `a_renewal_hides_no_owed_read_from_the_wait`, and a property test.
The first test there expected a revocation for units that were only on a peer. That capability now serves 6 reads first.

The property test first held a tree's reads to its own count plus what the last wait had said. That was wrong: a parent that has spent a leaked read has children that still spend their own. It now bounds the count by the reads that were served while a wait was told of them.

The first fix recalled the units once. An independent tester showed that a peer then gives back only half of a large stock, so `remove --wait` exited 6 beside healthy peers. A count that owes is now contended, as one that a command waits for is: `a_peer_is_recalled_until_the_debt_is_paid_and_no_longer`.

That tester also saw a later top-up pay a debt whose units had been forfeited. What cannot come back is now written off first: `a_debt_that_is_forfeited_takes_nothing_from_a_later_top_up`.

## Cost

While the owed units were on a silent peer and the job read elsewhere, [a later top-up paid the debt](later-top-up-pays-debt.md). That has since been mended.
The job's reads wait for the recall. The receipt counts the whole window, and not only the part that is owed.
