# A prune failed another command's wait

Area: mirrors. State: fixed.

An independent tester of load found it. Beside a farm and a prune each second, `share --wait` exited with 6 though the mirror had its files.

The wait named its files by a version's root, and the prune had deleted that manifest on both sides. Now the wait lists its files while it still holds off pruning, and sends that list. See [the rule for waits](../what-a-wait-confirms.md).

Test: `a_wait_outlasts_the_pruning_of_its_version`.
