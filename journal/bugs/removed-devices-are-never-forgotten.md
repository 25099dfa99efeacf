# Removed devices are never forgotten

Area: people. State: open.

It refuses ordinary work, and loses nothing.

## Found by

Working out [the limits of teams](../teams.md).

## How it shows

Teams admit nobody once 900,000 devices have joined the group, however few are left. A fleet of 2,000 new nodes a day gets there in 450 days, and the ledger grows all that time.
Administrators can still invite devices by name, up to a million in all. After that it takes a new group.

## Cause

A removed device keeps its record, so that its key stays refused and other records can name it. The limit counts the records.

## What might mend it

Reuse a removed device's record once no capability, run or audit row names it, and keep only its key. That changes the stored format, and was not built.

## Test

`a_team_whose_devices_come_and_go_admits_more_than_a_million` in `crates/ledger/tests/ledger/teams/admitting.rs` is an expected failure. It goes to the real limit, and each device leaves before the next joins.
