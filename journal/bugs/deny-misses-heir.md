# `mirror deny` of an heir ended nothing

Area: access. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

After `remove nas --transfer-to ann`, `mirror deny ann` said that the peer no longer mirrors for her, and the peer copied her next version.

## Cause

The sponsor was still the removed device.

## Fix

A denial by name of the sponsor's heir ends the appointment too. A repeat of a denial now also tells what is still out.

## Test

`an_heir_answers_for_mirrors_and_can_have_its_quota_raised` in `crates/ledger/tests/ledger/endings/roles.rs`.

## Tried and dropped

Making the heir the sponsor. A peer that never allowed the heir would stop copying, just when a server is lost.
