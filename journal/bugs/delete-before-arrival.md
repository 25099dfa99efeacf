# `get --delete` deleted before all had arrived

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A folder was renamed to a name of the user's, and its frames were then under neither name.

## Cause

The sweep ran whatever was in the way.

## Fix

It waits while any name is in the way, and a watch sweeps those folders later.

## Test

`tests/cli/copies/trouble.rs`: `nothing_is_deleted_while_a_name_is_in_the_way`.
