# Reads behind a held window took 11 s to fail

Area: serving. State: fixed.

## Found by

The simulation, in seed 1117.

## How it showed

The grantors had no majority for some seconds, and a peer that stayed away held a leaf's window. Reads ended with `WindowHeld` after 11.1 s, where the simulation allows 10.

## Cause

A few reads had been served after the outage, which put off the deadlines of those in the queue. A read loses that time once every peer at which its leaf has reads says that the window is elsewhere.
But each such refusal sent reads on to a peer that had not been asked yet, and that took 1.5 s to say the same.

## Fix

For a second after such a refusal, a peer that has yet to serve or refuse the leaf counts as agreeing. That ends only reads which have already waited 9 s.

The first form also counted a peer that had served nothing for a second. A tester's peers with disks of 2.5 s fit that, and refused more reads in some runs, though within the noise. So it was narrowed.

## Test

The test in `crates/scheduler/src/leaf.rs`, which covers only the rule. Seed 1117 failed without the fix, and passed with it on the same 133 faults.
