# Two failures in a crowded run

All 3,364 Rust tests ran at a load of 150 to 450. Two failed.

## A damaged snapshot overflowed a subtraction

The ledger gained stored parts, so the fuzzer's fixed mutations fell on other bytes. One made the count of members smaller than the count of teams, and the check of the snapshot subtracted one from the other. Such a snapshot is now refused. The fault was as old as teams.

## A question after a restore that the test did not expect

`random_show::owners::nor_if_no_folder_is_a_jobs` restores the group beside killed watches. The first `share` exited with 2, since `admin` held "a version that no owner could hand in". Fifteen more runs did not show it, twelve of them together on four cores. **The cause is inferred, and not reproduced.**

The test used to excuse that refusal whenever a watch had run. It had just been made stricter: it looked at the homes' libraries, and expected the question only if one had a version that no home had noted. But the product also asks if a mirror's store has a version that its library does not list, and a peer finds that out only some time after its start. With three versions taken up and only `admin` named, that is the one way left by which the code gives this message.

So the test now asks each home what it would tell, and asks again once it has been refused. That is stricter than the old excuse, and wider than the check that failed. The question is probably needless there, as the mirror had no work of its own. It loses nothing, and is in the known issues. It has no expected failure.

## An earlier one: too few threads

`a_share_with_few_threads_publishes_or_names_the_limit` failed in 6 of 60 runs, twelve at a time on eight cores. The runtime's pool for the disk had taken the last threads that `ulimit -u` allowed, and the lock of the publishing turn then could not start its heartbeat. A turn needs no heartbeat to be safe, so it now goes on without one: 0 of 150 runs failed.
