# A tool of an unknown name joined two versions at a new gateway

Area: gateway. State: fixed.

## Found by

A review of the manual's limits. It had been written down as having no fix.

## How it showed

A download was cut, the file changed, and the tool resumed at a new gateway. It exited 0 with `oldnew`.

## Cause

Only five user agents were recorded, since a player's seek looks like a resume.

## Fix

Players are the exception now, and all other tools are judged by [one record](../one-record-of-what-was-sent.md).

## Test

`tests/cli/one_version.rs`, `a_part_from_an_earlier_gateway_is_resumed_only_if_the_file_is_the_same`. It used to demand 206 for just this request.
