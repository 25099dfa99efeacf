# A command that took effect did not say that it may have

Area: command. State: fixed.

## Found by

An independent tester of the core.

## How it showed

All grantors lost power as they stored `owners --add`, and two started again. The command exited 6 without "the command may yet take effect", and the device was an owner.

## Cause

The link ended a call that had been sent with the reason of a recovering grantor, which reads as a final refusal.
With that mended, the script still failed. The command's answer had probably arrived after all, and the refusal was of the next question, by which `owners` lists the result.

## Fix

[The fault audit met the same cause](audit-counts-names-that-were-taken-back.md), and since then a command that a grantor may have read stays undecided. So now does a call that is made within 3 s after a command took effect.

## Test

`a_command_that_a_grantor_has_read_stays_undecided_whoever_turns_the_device_away_later` and `a_question_just_after_a_command_is_left_undecided_and_a_later_one_gets_the_grantors_reason` in `crates/link/tests/stories.rs`.
