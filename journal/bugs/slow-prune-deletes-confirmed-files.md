# A wait confirmed an object that a prune then deleted

Area: mirrors. State: fixed.

An independent tester of publishing found it, with a mirror that took 100 ms to delete a file. During a prune, a job published an old frame under a new name, and a second job published just after. The first job's `--wait` exited with 0, and the frame was then gone everywhere.

The mirror answered from a manifest that it did not store, so nothing protected the object. Now it confirms a file only if its newest stored version names it, or it has completed a version that is no older than the file. See [the rule for waits](../what-a-wait-confirms.md).

Test: `bytes_that_a_prune_may_take_confirm_no_new_file`.
