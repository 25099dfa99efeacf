# Trying the rule for emptied folders

[That rule](emptied-folders-and-old-copies.md) made seeds of a random test fail, and the test's workload was changed until they passed. Its entry also listed ways to a wrong version that the manual and the known issues lacked. This is a second reading of both.

## The owners' show

In the old workload a job has only its shot, deletes it, and must have that published by `share --path`. That is the very set-up of [the bug](bugs/emptied-job-deletes-frames.md), whose test demands the opposite. Seed 0 failed again when the workload was put back.
No system can meet both, so the oracle was wrong. It had been wrong since the first rule for jobs, which the default seeds did not meet.

All three workloads now run: the job with only its shot, the job with the plates too, and a folder that was shared whole.

| The job's folder | The oracle demands |
|---|---|
| Is not emptied, by the test's own count | All that it did before |
| Is emptied, and had no watch | The exact exit code, a note with the right option, all new work published, and no file deleted. With that option the shot must then equal the folder |
| May have been emptied at some look of a watch | Files may stay only if the watch or `share` said so. `--delete-unseen` must then make the shot equal the folder |

Seeds 0 to 6, 18, 23 and 28 passed with the first workload, 0 to 3, 18, 23 and 28 with the second, and 0 and 1 with the third. No others were run.
Of the four that had failed with the second, 23 met the rule for jobs in a `share`, and 2 and 18 under a watch. With 28 that was seen only in the first workload. It probably depends on when the watch looks.

## A sole owner's work

Eleven kinds of change were made to a shot of three files: edits, deletions, renames, a swap, a file turned into a folder, a shorter retake and a take with new names.
Each was shared whole and with `--path`, with and without a watch, and with and without other files in the folder. Each of the 88 results was fetched and compared.
The first probe reported no difference, as it ignored that `get` had failed. Mended, it found three, all with `--path` and no other files.

| Find | Change |
|---|---|
| A retake rewrote every frame and dropped one. That one stayed, unreadable, so `get` exited 6. The size of the folder does not matter | In a folder that is the whole share, an edited file counts as kept. In any other it may be the next task's log |
| A watch looked after the first of several renames, took the other old names for lost, and kept one for good | Before it spares anything, a watch looks at all of its paths. Never sparing a file whose bytes are still there would have deleted black frames |
| Every file was replaced by another with a new name | None, as the next task does just that. The note now names the way out, and the manual has the limit |
| From the code: newly excluded files counted as lost, so a deletion beside them was spared | They count as neither lost nor kept |

Each change has a test in `tests/cli/job_folders.rs` that failed without it. Afterwards 86 of 88 matched. The other two are the take with new names, with and without a watch. None was refused.

## The ways that were left

| Way | Seen | Outcome |
|---|---|---|
| An emptied job leaves out `--path` | 3 of 3 frames deleted | Fixed: a job's folder is judged at its first whole `share` too |
| The same, in a folder that was shared whole before | 3 of 3 deleted | A limit. It is an owner who clears out its folder |
| An emptying pauses for 8 s under a watch | 1 of 3 deleted | A limit. Only a watch that never deletes could avoid it |
| A refill with as many identical files as were lost | 3 of 3 deleted, and named | A limit. It is a folder that was moved and trimmed |
| A withdrawn file with no trace: by hand, by `--path`, or after a restore | It returned each time | [A bug](bugs/untraced-file-returns.md), which was mended later |
| Under `run --output`, a `setsid` process appends after 8 s | The first half was delivered, with exit 0 | A limit. Refusing would fail every job that leaves a display or compiler server. After 2 s all was delivered; with `nohup` or an open file, `run` exited 1 |

## The other changed tests

| Test | Verdict |
|---|---|
| The oracle of `random_show::folders` | Looser than the rule, as it allowed the refusal even beside new work. It no longer does. It still does not know which files were touched, which the owners' show checks |
| Two tests in `reverts.rs` that gained `--allow-shrink` | They had stopped checking the command without it. They now demand its refusal first |
| `await_any_mirrors` | As strict. It allows just the case that used to be exit 0 with a note. `fetched_copies.rs` dropped `--wait`, and its set-up appoints no mirror |
