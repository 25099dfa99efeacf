# What a `delivered` row counts

## The problem

The portal kept one set of ranges for each file, and added all that it had given to its HTTP server. So [a glance and a look at the end](bugs/delivered-row-for-unsent-bytes.md) made a row, [two resumed downloads](bugs/two-resumed-downloads-one-row.md) made one, and [a scattered one](bugs/scattered-download-has-no-row.md) none.

## The rule

A file has as many rows as there are copies of its least sent byte. `deliveries/layers.rs` counts the copies, and a row takes one away.

A byte is sent once the kernel has put it on the network. `socket.rs` now lies below TLS, and owns the tallies of its replies. A reply is complete when the kernel has no unsent byte. When a connection ends early, the reply takes back what the server and TLS still held. If the viewer has reset it, that includes what the kernel held, which `SIOCOUTQNSD` still tells.

What is taken back errs on the small side, by the headers and a 64th of the kernel's bytes. Otherwise a resumed download could lack a few bytes of its row.

## Options

| Option | Why not |
|---|---|
| Count nothing of a cut-off reply's last chunk | A resumed download starts within that chunk, and would never get its row |
| Count that chunk up to where a later range starts | A reader of a zip file's end starts within it too |
| Count only what the viewer has acknowledged | A viewer can have more than that, and resumes from there |

These were rejected by argument.

## What it costs

Two system calls at the end of each reply, and a few more if its end has to wait. It was not timed.

A killed portal takes back [only what it had logged as waiting](bugs/killed-portal-counts-unsent-bytes.md), so what its kernel held counts. A reply whose end was still in the kernel at the kill gets no row. The portal cannot tell viewers apart, so the parts of several can add up to one row.
