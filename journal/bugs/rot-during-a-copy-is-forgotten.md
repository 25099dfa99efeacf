# Rot that was found during a copy was never repaired

Area: mirrors. State: fixed.

An independent tester of publishing found it. The background pass logged rot in an earlier version while the mirror was copying a granted one. It was not repaired in 100 s, and the mirror still counted. That fits the one failure of `the_background_pass_and_a_read_each_have_an_earlier_version_repaired` in CI, which was not reproduced.

At its end an attempt noted the new loss as a check that it owed, and then cleared that debt with the one that it had paid. Now it clears first, and a debt that is left starts another attempt.
Repeating at once was rejected. Each look at a record that cannot be fetched again counts a loss, so that would never end. The repeat has the backoff of the other retries, from 1 s to an hour.

Test: `rot_that_is_found_while_a_granted_version_is_copied_is_repaired`.

The test that had failed in CI later passed 5 runs of 5 on a busy machine. That does not prove that this was its cause.
