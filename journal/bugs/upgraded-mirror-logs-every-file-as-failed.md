# An upgraded mirror logged every file as failed

Area: mirrors. State: fixed.

An independent tester of the operator's tools found it. At its first start after release 0.5, a sound mirror logged `failures=1000` for 1,000 files.

The background pass ran before the store was migrated. Now it prepares the store first, and waits for any attempt that is doing so.

Test: `the_background_pass_finds_nothing_lacking_in_a_store_that_no_attempt_has_prepared`.
