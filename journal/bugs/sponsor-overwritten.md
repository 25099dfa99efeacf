# A second owner's on-demand appointment lifted the first's limit

Area: access. State: fixed.

## Found by

An independent tester of serving.

## How it showed

Bob, limited to 8 MiB, appointed a peer for a full copy, and Ann then appointed it on demand. The copy grew to 41 MiB, and `mirror deny bob` ended nothing.

## Cause

A peer had one sponsor for each share, and each kind of appointment overwrote it.

## Fix

The sponsor of an on-demand appointment is the device that gave that role, which is stored apart. A denial ends each kind by its own sponsor. A sponsor that release 0.4 overwrote stays so for the limit, until the full copy is appointed again.

## Test

`each_kind_of_appointment_has_its_own_sponsor` in `crates/ledger/tests/ledger/endings/roles.rs`.
