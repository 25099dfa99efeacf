# Fetching only the pieces that changed

## The problem

1 MB changed in a file of 2 GiB cost each mirror and each `get` all 2,048 pieces, since only whole files were reused.

## Options

Only the last was built. The others' costs are worked out.

| Way to find the equal pieces | 1 MB in 2 GiB | A file with nothing in common | Other costs |
|---|---|---|---|
| A new operation that lists the pieces' hashes | 3 units | One unit more than a grant of one pass has | The wire, caches of on-demand mirrors, and the read log must learn it |
| The proofs of whole pieces | Up to 13 MiB | Nothing | Misses the target of 8 MiB |
| The proofs of reads of one byte, once savings pay for them | See below | Nothing | None |

A read's proof already has the hash of each subtree beside it. One that equals the earlier take's is copied, and a read inside any other divides that further.
A short read is made only if equal pieces have saved its unit. Otherwise the read takes a whole piece that is missing anyway. So no search costs more than the file, and exact grants still suffice.

A new render shares nothing with the last, and hashing that would be wasted. So the search begins with whole pieces at one and three quarters, and goes on only if one of those or its neighbour is unchanged.

## Measured

1 MB at two random places in 2 GiB, with both copies compared afterwards:

| | Mirror | `get` |
|---|---|---|
| Units, with the manifest or listing | 11 and 8 | 12 and 9 |
| MiB | 4.2 and 3.1 | 4 and 3 |

In the pure test, two changed neighbours at each third place among 2,048 never sent more than 5 pieces.

## What it does not do

- It charges about log2(n) short reads besides the changed pieces, and fetches up to two neighbours.
- An insertion moves all later bytes, and those count as changed.
- The device still reads the earlier take twice, and writes a whole new file.
- `put` and on-demand mirrors do not use it.
