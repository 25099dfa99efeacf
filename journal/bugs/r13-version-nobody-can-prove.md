# A version was published that no mirror could serve

Area: mirrors. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

The only mirror was restarting during `share`, and the publisher then went off. `share` exited 0, and a follower could not read unchanged files that the mirror had.

## Cause

`share` published whether or not a mirror had taken the manifest.

## Fix

It exits 6 before it publishes, and a watch waits, unless `--allow-unmirrored` is given ([the rule](../offering-a-manifest.md)).

## Test

`tests/cli/on_demand/offers.rs`, `a_version_that_no_mirror_takes_is_published_only_on_request_and_a_watch_waits`, and for the other side `another_owner_who_is_off_holds_up_no_publication_that_nobody_reads`.

## Cost

A share whose only mirror is off cannot be published without the option.
