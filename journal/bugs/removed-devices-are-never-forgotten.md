# Removed devices are never forgotten

Area: people. State: fixed.

It refuses ordinary work, and loses nothing.

## Found by

Working out [the limits of teams](../teams.md).

## How it shows

Teams admit nobody once 900,000 devices have joined the group, however few are left. A fleet of 2,000 new nodes a day gets there in 450 days, and the ledger grows all that time.
Administrators can still invite devices by name, up to a million in all. After that it takes a new group.

## Cause

A removed device keeps its record, so that its key stays refused and other records can name it. The limit counts the records.

## Fix

Members that a team admitted are [forgotten](../forgetting-devices.md) after about 100,000 later removals.

## Test

`a_team_whose_devices_come_and_go_admits_more_than_a_million` in `crates/ledger/tests/ledger/teams/admitting.rs` was the expected failure. It now also bounds the records that are kept. `forgetting.rs` beside it checks what is left of a forgotten member.
