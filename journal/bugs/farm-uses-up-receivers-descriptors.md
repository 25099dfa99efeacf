# Farm uses up receivers descriptors

Area: writes. State: fixed.

## Found by

An independent tester of heavy loads.

## How it showed

300 jobs each put 100 small frames. The receiver may open 4,096 files. 269 exit 6, with `Too many open files` in its log. With a limit of 20,000, 900 jobs took 15,062 and passed. The systemd unit allows 65,536. The manual names no such limit.

## Cause

`receiver/src/session.rs`: `LANDING` and `PARTIAL_FILES` allow 48 open files for each connection, and nothing bounds their sum. This comes from reading the code.

## Fix

All connections share 256 whole files that wait for a sync, and 256 partial files beyond one each. See [What a delivery may cost](../what-a-delivery-may-cost.md).

## Test

`tests/cli/writes/load.rs`, `the_short_files_of_a_farm_share_a_bounded_number_of_descriptors` and `so_do_its_long_files`.
