# A mirror that reads a grantor's disk can forge claims

Area: counts. State: limit.

## Found by

A check of the advances of release 0.2. See [Whose credit a failure costs](../credit-and-keys.md).

## How it shows

During a change of leader, an appointed peer with the fallen leader's last keys claims a leaf's credit and returns it. An honest peer's 40 units are then in no receipt.

## Cause

The next leader must check a seal, so its key is in the log.

## Why no seal can mend it

The keys are of use for two seconds, so the forger must be able to read a running grantor's home. That home also has the grantor's private key, under the same owner and mode.
With it the forger is that grantor: it can vote, lead and log what it likes, and needs no claim. `a_copy_that_leads_from_elsewhere_yields_to_the_one_at_the_members_address` elects such a copy. The group tolerates grantors that fail, and not grantors that lie.

| Considered | Outcome |
|---|---|
| A signature, with only the public key in the log | It stops only a reader of `grantor/` that cannot read the key beside it. `openssl speed` signed 19,600 times a second on a busy core, and a leader seals up to 220,000 batches a second under one lock |
| A chain of hashes for each run | It bounds how many units a run can claim, and not of which leaf |
| Keys only in the grantors' memory | A restart of all would forfeit all credit, and the private key still serves |

## Test

It takes a peer that lies, so no script of the unchanged programs can show it. The first two cases of `a_backup_can_seal_advances_only_until_the_leader_has_twice_replaced_its_key`, in `crates/ledger/tests/ledger/seals.rs`, make the forgery and expect it to succeed.
