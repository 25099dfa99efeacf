# One budget for the portal's memory

## The problem

Only read-ahead was bounded. Each request for a page held its folder's whole listing, and each list of checksums was built whole.
Testers took the portal to [900 MiB with 150 slow viewers, and 3.4 GiB with 200 quick ones](bugs/listings-fill-portals-memory.md).

## The rule

A reply may hold one block. For anything more it draws on `portal/src/room.rs` first. A listing reserves room for one of its pages, and never has more than that in memory. Checksums are sent a page at a time. A folder's page keeps only the rows that it shows.
The text that is waiting for a viewer keeps its part of the reservation. Read-ahead and one link's listings together cannot take the whole budget.

## Options

| Option | Why not |
|---|---|
| Reserve for the whole listing | Its size is not known before it is fetched. Requests that grow their reservations wait for each other for ever |
| Let only a few listings run at once | The bound grows with the folder, and slow viewers still hold whole lists |
| Share one listing among viewers | Their pages would be free |

These were rejected by argument.

## What it costs

- The budget is 384 MiB, where read-ahead alone had 256.
- One link has at most 16 listings under way, and HEAD counts as one.
- A page has up to 2,000 folders and 2,000 files, where it had 2,000 rows. The place of a file no longer depends on how many folders follow it in the listing.
- Checksums of a folder with several pages have no `Content-Length`, except [over HTTP/1.0](bugs/checksums-cut-short-behind-proxy.md), where they are fetched twice.

A folder that the link covers only in part is still listed whole, because other peers are asked for what the first may hide. The reservation then goes by the link's frame ranges. Past about 180,000 frames it is all that the link may have, and the listing takes more than was reserved.
