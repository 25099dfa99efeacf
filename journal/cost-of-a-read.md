# The processor time of a read, when agents hop

## The problem

In the model of `hopping-sixth.toml` the clients' processors gave out first: about 25 µs for a read of 1 KiB, and 5 s of saturation from a cold start.
In their profile 29% was the kernel, 9% BLAKE3, and 9% comparisons of paths. The handshakes had P-384 arithmetic in them.

## How it was measured

Everything ran on an EPYC with AVX-512, at a load average of 55 to 170 on 32 cores, and was built without link-time optimisation. The release
profile has that, and was not measured. A cut-down scenario was of little use there: it collapsed in a third of its runs, and in the rest a read cost the client
38 to 69 µs. So `countdown-lab bench hop` does fixed work in a closed loop, and reads the threads' clocks.

One binary still gave 19 to 38 µs from minute to minute. So two builds ran at once on the same four cores, three times. Where a change is only in the
client, the peers' time in the same run shows how slow the machine was, and the gain is taken from the ratio of the two.

## The roofline

The best of 300 timings on cached data, in µs. The medians are up to three quarters higher.

| | µs | | µs |
|---|---|---|---|
| BLAKE3 of 4, 8 and 16 KiB | 1.65, 2.04, 2.23 | Loopback TCP, 64 bytes: write, read | 3.9, 3.7 |
| BLAKE3 of 1 MiB | 127 | The same for 52 KB | 5.3, 4.8 |
| One parent in a proof | 0.11 | X25519, a key and an agreement | 37 |
| AES-GCM of 64 bytes and 16 KiB | 0.10, 1.07 | ML-KEM: key and decapsulation; encapsulation | 33; 17 |
| Copying 52 KB | 0.50 | Ed25519, signing and verifying | 40 |
| `pread` of 4 KiB | 0.51 | A P-384 key | 48 |

A read of 1 KiB touches 1.25 blocks. A burst of ten takes a request, a reply and a release, and at the peer two exchanges with the leader. From those figures:

| µs a read | Hashing | AES-GCM | System calls | Floor | Before these changes, at the calmest |
|---|---|---|---|---|---|
| Client | 2.4 | 0.4 | 1.3 | 4.1 | 20 |
| Peer | 0.1 | 0.4 | 3.3 | 3.8 | 30 |

A dial's arithmetic is 110 µs. An agent's first second has about 35 dials and 550 reads, so its floor is about 6 ms. It took 28 at the calmest.

## What each change gained

| Change | Client, in three pairs | Why |
|---|---|---|
| One search of a scope for a path, and a scope built in one pass (114cca8) | 0 to 1% by the ratio. Both sides fell by 0.5 to 4% | It searched once for each folder above the path. Only lookalikes sort between `a` and `a/b`, so the nearest item tells which one could cover it |
| An index of the mirrors' paths for each table of routes (5f17e40) | 5, 2 and 6% | A new path searched 56 scopes, each cold in the cache. Now it searches the 6 that are near it |
| One read buffer for each thread (03780ea) | 2, 1 and 2% | Each of an agent's 40 connections kept up to 64 KiB, which was cold at the next visit |
| A read's future of 1,064 bytes instead of 1,728 (5740588) | 4, 4 and 3% | An `async fn` keeps an argument that it moves twice. A task's future is copied several times, and is cold when its reply comes |
| No P-384 key (a609bb8) | 48 of a dial's 158 µs, by the table above | rustls sends a share for its first post-quantum group and for its first classical one. That was P-384, which no listener picks |

All together, before and after:

| | Client | Peers |
|---|---|---|
| 1 KiB, µs a read | 27.5 to 24.6; 36.8 to 31.1; 36.1 to 29.7 | 43.6 to 41.4; 51.8 to 49.1; 50.6 to 47.2 |
| An agent's first second, ms | 35.9 to 27.9; 37.8 to 26.7; 34.2 to 28.6 | 59.4 to 56.0; 55.9 to 48.1; 58.1 to 53.9 |
| Typical sizes, µs a read | 64.2 to 62.2; 74.2 to 67.7; 67.8 to 62.2 | 82.4 to 81.1; 91.9 to 86.6; 85.0 to 80.0 |

The "after" build also had the early unlock below, and offered only the hybrid key exchange. `bench serve --size 4096` showed no gain.

## What did not help

| Tried | Result |
|---|---|
| Unlocking the budget before waking the refill thread (db71bdd, reverted) | `strace` showed that thread spinning on the lock, and its yields fell from 18,000 to 600 in a run. But on one saturated core (`bench serve --size 4096`) its share rose from 7 or 8% to 12%, and a read cost 2, 11 and 4% more. The yield probably lets more reports gather |
| One thread for the lab's agents instead of three | 41.6 µs against 38.3, in one pair |
| Boxing the lab's rare paths, and remembering the last peer in its record (a0003fb) | Lost in the scenario's noise. The search that it spares was 1.4% of the profile |

## What is left

The client is still about five times its floor on this machine, and the peer eight. No one thing is the cause. The client's profile is 26% kernel, 15% BLAKE3, 13% tokio, 10% its own code,
9% copies and comparisons, 5% allocation, 4% rustls and 4% AES-GCM. In its hottest function the samples lie on first loads of a task's state, so they are cache misses, which the
busy machine makes worse. A peer is woken for the request, the grant, the report and the release of each visit, on two threads. At 200 reads a second, half of its time is the refill thread's.

| Not built | Why not |
|---|---|
| A record layer of our own, which decrypts in place | Up to a tenth by the profile, but it replaces the part of TLS that a library should keep |

Ragged edges were later [hashed in one pass](block-size.md), and [rustls's unbuffered interface was tried](toward-the-roofline.md).

## Wrong guesses

- **That the comparisons were the cost of routing.** A quarter as many searches gained next to nothing. The cost was fetching 56 scopes from memory.
- **That a thread which spins on a lock is pure waste.** See the early unlock.
- **That the cold start was mostly handshakes.** Without P-384, their arithmetic is 10 to 15% of it. The rest is ordinary reads, each file's first proof, sockets and fresh memory.
