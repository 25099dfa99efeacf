# A job whose count was used up took minutes to fail

Area: counts. State: fixed.

## Found by

Our own list of known bugs. An independent tester wrote its script.

## How it showed

`cat` of 400 small files was refused only 112 of them in 45 s.

## Cause

A read is refused only on a word from the leader that is newer than the read, so that a top-up works at once. To spare the leader, a refused line doubled its pause up to 200 ms. A job that reads one file at a time paid that for each read.

## Fix

The pause is 10 ms for each read that was waiting, up to 200 ms. A flood still costs five reports a second. A job that goes on after refusals costs up to 100, about as many as a busy line with no reserve.
Refusing from memory was rejected: a read that follows a top-up would get a wrong answer.

## Test

The budget's stories: `a_job_that_goes_on_after_each_refusal_is_refused_dozens_of_reads_a_second`.
