# A read is refused only after more than 10 s

Area: reading. State: fixed.

## How it shows

Seed 206 of the simulation, at commit 5085edd7. A lying mirror held a leaf's window while peers and leaders restarted. One read ended after 10.04 s, saying that the window was held. The promise is 10 s. It showed once in 1,000 seeds.

## Likely cause

A read's deadline is 9 s, but the scheduler puts it off to 7.5 s after each sign of progress at a peer. Which sign did so here was not traced.

## Fix

Progress earns 5 s again, as in release 0.5. A story of the scheduler had a read of 10.55 s without that.

Of the simulation's first 3,200 seeds, four had this just before, with reads of up to 11.9 s. Two more were refused in the calm, probably by [a mirror that took its sources for silent](avoided-source-counts-as-silent.md). With both fixes all 3,200 pass.
