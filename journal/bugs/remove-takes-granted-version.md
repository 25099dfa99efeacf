# `remove` dismissed the only mirror of a granted version, and did not say so

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The staying owner's pinned grant got exit 7. The bytes were still on the mirror's disk.

## Cause

Only the newest version was looked at.

## Fix

The receipt names the version, and the command that has the mirror serve it again. The mirror is still dismissed.

## Test

`crates/ledger/tests/ledger/endings/roles.rs`, `a_removal_names_the_granted_version_that_goes_with_a_mirror`.

## Tried and dropped

Keeping the mirror, as the tester first suggested. A leaver could then keep its second machine a mirror of all later versions, by granting an old one that only it has.
