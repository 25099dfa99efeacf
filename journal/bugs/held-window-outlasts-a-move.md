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

For a second after such a refusal, a peer that has neither served nor refused lately counts as agreeing. That ends only reads which have already waited 9 s.

## Test

The test in `crates/scheduler/src/leaf.rs`, which covers only the rule. Seed 1117 failed without the fix, and passed with it on the same 133 faults.
