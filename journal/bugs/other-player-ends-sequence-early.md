# On a mount, only a program named ffmpeg was kept from ending early

Area: mount. State: fixed.

The fix below was replaced by [one rule for sequences](../refusals-in-sequences.md).

## Found by

The cost of [an earlier fix](mount-refuses-other-shots.md).

## How it showed

ffmpeg under another name made a short clip of `%02d/a.png`, and exited 0, when a frame was overwritten or the count ran out.

## Cause

A player that measures a sequence makes the same calls as a job that looks at its shots, so the mount went by the name of the process.

## Fix

For every program:

- A file whose bytes cannot be read still has its `stat`, from the manifest. Its read fails.
- A process that was refused a look-up, and goes back to open an earlier numbered folder's file, has that look-up repeated first. It is refused for as long as that is.
- If it has found a further frame since the refusal, and then an end, it has measured with the refusal for an answer. It is refused until it asks for the missed one again, as with numbered files.

A process that is named ffmpeg, ffprobe or ffplay is always refused, as before.

The cost: a unit for such a `stat`, and a job whose count ran out while it looked at its shots cannot open those that are cached until the top-up.

## Test

`frames::no_player_ends_early_on_a_mount_whatever_it_is_called` and `frames::a_job_reads_the_shots_that_it_found_beside_a_replaced_one_and_after_a_top_up` in `tests/cli`.
Also `frames::ffmpeg_is_refused_a_short_sequence_even_if_a_top_up_comes_before_its_first_frame`.

## Tried and dropped

At first any further frame counted, with no end. A tester of the fix showed a worker that was refused one shot, was topped up, looked at two others, and could never open the first of them.

The rule for all programs at first replaced the one by name. A second reading of the tests found that ffmpeg could then end early too, in the moment below.

## What was left

The refusal could end between another player's last look-up and its first `open`. Its calls are then exactly those of a job that was refused, was topped up, and reads what it had found. Both are now refused until they ask again, as both have a short list.
The test is `frames::a_player_is_refused_a_short_sequence_even_if_a_top_up_comes_before_its_first_frame`, which replaces the one for ffmpeg.
