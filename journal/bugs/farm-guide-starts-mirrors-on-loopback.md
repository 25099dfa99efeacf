# Farm guide starts mirrors on loopback

Area: mirrors. State: fixed.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

The farm's guide says to run `countdown serve` on each mirror. With no relay, no job can reach them. `mirror add` exits 0, with a note.

## Cause

The guide's `serve` lacked `--listen`, and its test ran on one machine.

## Fix

The guide gives the option. `serve` still listens on no public address unasked, as it cannot tell which one holders should dial.

## Test

`the_farm_guides_mirror_is_reached_from_another_machine_with_no_relay` in `tests/cli/guides.rs` takes the command from the guide.
