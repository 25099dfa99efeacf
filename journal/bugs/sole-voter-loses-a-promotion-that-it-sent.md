# A sole voter loses a promotion that it has sent, and a copy of it undoes a revocation

Area: grantors. State: fixed.

## Found by

An independent tester of recovery, on release 0.8, with two scripts.

## How it shows

The only grantor is killed as it makes a second one a voter. The newcomer has that entry, and the grantor's disk does not. A copy of the grantor's home then goes to work with nobody's word, beside or after the real one, which commits alone. Whichever of the two acknowledges a revocation, the other undoes it.

## Cause

Recovery adopts the newest log unless that has one voter. It relies on this: if any log has two voters, the first voter can no longer commit alone. But a leader sends an entry while its own disk is still writing it.

The model left out a restart with a witness, as changing nothing. The simulation's groups never had fewer than two voters.

## Fix

`Log::page_to_send`, through which Raft and a recovering member both get entries, first flushes the log if the page changes the members and a membership in force has one voter. It costs one sync for each such change.

Rejected:

- Flushing before every change of members, in any group. A leader whose disk hangs would then hold up replication, where it now gives way. The model finds no need for it.
- Waiting in `append`. That stops all of Raft, and a recovering member reads the log by another way.
- A stricter rule 5, which waits whenever any answer has one voter. An old copy of a founder could then not rejoin its grown group after a power cut.

The fix cannot reach a newcomer that got such an entry from 0.8, until the sole voter next replicates to it.

A neighbour: the founder's word was taken although a learner had applied entries that the folder lacks. It is refused now. The first fix passed over a silent learner, and the word then took effect as soon as that answered, so silence is refused too. A learner's longer log alone is no proof, since a power cut takes a leader's last entries too.

## Test

- `a_sole_voter_that_crashes_as_it_grows_loses_nothing_unless_it_sends_first` in the model finds both histories, in 13 and 16 steps.
- The story `a_sole_voter_that_dies_in_an_addition_is_never_replaced_by_a_copy_that_it_can_outrun` failed in 4 trials of 24 before the fix. It has a planted bug.
- `the_founders_word_is_refused_if_a_learner_has_applied_more` in `crates/grantor/tests/group/sole_voter.rs`.
