# A mount refuses a shot after a top-up, if the worker also missed one

Area: mount. State: limit.

## Found by

An independent tester of the last fixes. It is new with [the rule for all programs](other-player-ends-sequence-early.md).

## How it showed

A worker was refused the `stat` of `sh010/scene.usd`. After a top-up it found `sh020` and `sh030`, and no `sh040`. Each `open` in `sh020` then gave EDQUOT, until it asked for `sh010` again.

## Cause

Those are the calls of a player whose first probe fell into an outage, and which would start one frame late with no error.

## Fix

None. The mount cannot tell the two apart, and in doubt it withholds the file. To go by the name of the process served this worker, but left every player other than ffmpeg with a short clip.

Two other ways were not built. A refusal that lasts only a moment would rest on a clock. One that is given only once would pass a player that tries its first frame again.

Undoing the rule was weighed, and it stays. Without it any player but ffmpeg starts late and exits 0, which is a wrong answer where this is a refusal.
The worker is misled too: it took `sh010` for missing, and would skip that shot. Asking for `sh010` again ends both troubles.

Two narrower rules were rejected by argument. To serve the worker if the refused name proves to be missing needed every refused name, and only the first was kept. [It is built now](worker-loses-its-earlier-frames.md).
To serve it if it has looked at another path meanwhile passes the script, but also any player that loads a font.

## Test

This is now what [one rule for sequences](../refusals-in-sequences.md) intends, and `docs/mount.md` states it as a limit. The log names the shot to ask for.
`frames::a_job_reads_the_shots_that_it_found_beside_a_replaced_one_and_after_a_top_up` checks the refusal and its end, and `frames::a_worker_that_opens_each_shot_as_it_comes_carries_on_after_a_refusal` the worker that is served.
