# Ending an ownership took time in the square of its mirrors

Area: access. State: fixed.

## Found by

A developer, by measuring the two endings that are still one entry.

## How it showed

`owners --remove` of an owner with 1,000 mirrors of different folders held the leader for 0.13 s in the development build, and with 4,000 for 3.9 s.

## Cause

For each mirror it searched all the others, twice: for a whole copy, and for the versions that would go with it.

## Fix

An entry lists a share's whole copies once. Only `remove` names the versions, as it goes in slices, and it now counts both searches against them.

`owners --remove` and `mirror deny` stay one entry each, with the same work for every appointment that ends. A denial of 10,000 shares, the most that one member can publish, took 74 ms, and of 40,000 took 400 ms.
Slicing them needs a fence for appointments, so that those that are left get nothing meanwhile, and a receipt that spans entries. That is more to go wrong than a stall of that length, which [only delays](flooder-cannot-be-removed.md) other devices by one command.

## Test

`ending_an_ownership_takes_the_same_work_for_each_of_its_mirrors` and `a_denial_takes_the_same_work_for_each_of_its_shares` in `crates/ledger/tests/ledger/bounds/mod.rs` count the work.
