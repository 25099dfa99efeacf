# A mirror that published dropped out of waits

Area: mirrors. State: fixed.

An independent tester of deliveries found it twice. With two receivers that mirror each other, `put --wait` exited with 0 while a file had one copy. And one delivery at a server that was also the mirror failed a laptop's `share --wait` with "no longer a mirror".

The query for mirrors left out whoever had published last. `put --wait` also dropped the answer that a file had no mirror, and waited for all of the writer's paths in place of its files.
Now a wait asks the publisher too, which fetches the files that it lacks. The device that waits never counts, and a writer names its files. See [the rule for waits](../what-a-wait-confirms.md).

Tests: `a_mirror_that_publishes_during_a_wait_still_fetches_and_confirms_its_files`, and `a_put_waits_for_just_its_own_files_and_fails_if_one_has_no_mirror`.
