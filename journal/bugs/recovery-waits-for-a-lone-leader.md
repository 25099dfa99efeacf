# A recovering grantor waited 3 s for a leader that needed it

Area: grantors. State: fixed.

## Found by

[The seventh audit](../seventh-audit.md), in seed 9314.

## How it showed

Amid a replacement, one of two members came back with an old disk. Nothing committed for 3.4 s.

## Cause

The leader still said that it had a majority, which it remembers for 700 ms. So the member asked it to commit an entry, which it could not do without that member, and waited out the limit of 3 s.

## Fix

The rule follows no leader whose voters, less those that say they are recovering, are no majority. The model already lets any leader deny that it leads, so its search covers this.
The answers cannot show every such case: a voter may be silent, or half of a joint membership may be short. So a leader also gives that entry up once it hears no majority.

## Tests

The two that begin with `a_leader_that_` in `crates/grantor/tests/group/comeback.rs`.
