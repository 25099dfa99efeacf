# Viewers of a large folder filled the portal's memory

Area: people. State: fixed.

## Found by

Independent testers of links, and of load.

## How it showed

150 slow viewers of the checksums of 40,000 files took 900 MiB. 80 quick viewers of one page of 100,000 took 1.3 GiB, and 200 took 3.4.

## Cause

Each request held a whole listing, outside the budget.

## Fix

Listings come a page at a time, from [one budget](../portals-memory.md).

## Test

`tests/cli/portal/folders.rs`, `viewers_of_a_large_folder_stay_within_the_stated_memory`.
