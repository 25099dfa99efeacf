# `--passes 2` ran out in one pass over folders of links

Area: mount. State: fixed.

## Found by

An independent tester of `get` and the mount.

## How it showed

200 shots had three links each, and the count ended at shot 157.

## Cause

The mount paid for two links and then for the listing. A pass counts only the listing.

## Fix

It lists the folder at the first link.

## Test

`mount::names::a_folder_of_links_costs_one_listing` in `tests/cli`.
