# A read is refused only after more than 10 s

Open. It has no script, as a seed's history changes with the code.

## How it shows

Seed 206 of the simulation, at commit 5085edd7. A lying mirror held a leaf's window while peers and leaders restarted. One read ended after 10.04 s, saying that the window was held. The promise is 10 s. It showed once in 1,000 seeds.

## Likely cause

A read's deadline is 9 s, but the scheduler puts it off to 7.5 s after each sign of progress at a peer. Which sign did so here was not traced.
