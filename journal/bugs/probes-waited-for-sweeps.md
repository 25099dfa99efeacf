# The simulation's last probes waited for every sweep

Area: testing. State: fixed.

## Found by

An audit of tests that had been eased. This one was eased after seed 1536 lost a probe's grant.

## How it showed

A read that was slow or refused only while a sweep was left over would have passed.

## Cause

We replayed the seed on the commit before the change. The administrator asked to revoke a holder at 1.9 s, repeated that for the last time at 7.2 s, and gave up. The grantor went on trying. The probe's grant was answered at 8.754 s, the revocation at 8.768 s, and the grant was refused as revoked 2 ms later.

So the revocation was logged late, and no sweep took a later grant. The likely reason for the delay is the limit of eight large commands for one device: the administrator had sent nine other revocations of a holder. The product was right, as an unanswered command may yet take effect. The wait helped only because sweeps were what held that command back.

## Fix

The probes no longer wait for sweeps. Only the probe of a holder whose revocation was never answered waits, for the 5 s in which a grantor works on a call. Sweeps must still end, and that is now checked after the probes.

## Test

Every seed of `testing/sim/tests/seeds.rs`.
