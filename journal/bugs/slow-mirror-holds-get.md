# One slow mirror held up a download

Area: get. State: fixed.

## Found by

A search for faults on slow links and small machines.

## How it showed

Beside a mirror at 2 Mbit/s, a `get` of 64 MiB took 17.6 s. With that mirror stopped it took 0.2 s.

## Cause

Lanes were dealt out to the peers in turn, and a block that trickled was never asked for elsewhere.

## Fix

The scheduler asks a quicker copy too. A download lets it spend the units that it does not need itself, up to a sixteenth of those left. It now takes 0.4 s. A count with nothing to spare still waits.

## Test

`downloads::one_mirror_on_a_thin_link_holds_up_no_download_that_has_units_to_spare` in `crates/client/tests`.
