# lftp's `get -c` joined two versions

Area: gateway. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

It resumed at the gateway of a new pinned capability, and exited 0 with bytes of both versions.

## Cause

The [record of parts](aria2-joins-versions.md#at-a-new-gateway) knew only curl, wget and aria2.

## Fix

It knows lftp and axel too. The real axel was not run.

## Test

`one_version::a_part_from_an_earlier_gateway_is_resumed_only_if_the_file_is_the_same` in `tests/cli`.

## Any other tool

One that resumes sends the same range as a player that seeks, so this was first taken to have no fix. It was [mended later](unknown-tool-joins-versions.md).
