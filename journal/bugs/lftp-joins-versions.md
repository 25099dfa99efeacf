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

## Any other tool has no fix

One that resumes sends the same range as a player that seeks, and names no bytes. To refuse both would stop every player on a file that was ever changed.
`docs/gateway.md` states it as a limit. `a_tool_that_the_gateway_does_not_know_joins_no_versions_if_it_names_the_bytes` in the same file checks the way round it.
