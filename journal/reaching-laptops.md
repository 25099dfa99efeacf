# Reaching laptops behind routers

A laptop behind a home router could not serve: readers got exit 6, while its own `status` dialled `127.0.0.1` and said "serving".
An earlier trial had compared iroh with TCP and TLS. iroh cost 2.3 MiB and 435 B/s for each idle device, relayed 260 to 300 MB/s on a core, could not go direct
with UDP blocked, and lost the bound on unsent bytes. It was not timed again. Only the design below was built; the other options were judged by counting trips and messages.

## Where a reader looks for a laptop

| Option | Cost |
|---|---|
| The laptop logs its relay and its addresses | A commit for each roam, and 7,500 at once when one of four relays dies. Readers' cached routes are then wrong |
| Readers fetch the list of relays | A further query before a first read, and `Tls` would depend on `Group` |
| **The ledger stores the word `relayed`, and names three relays by a hash of the keys when it answers** | About 260 bytes for each peer in a route. Nothing is logged when a laptop or a relay moves |

`Endpoint` stayed a key and a string, so the simulation, the lab's networks and every stored struct are as they were. A laptop's LAN addresses are told
in each call, so they are never stale. A new relay can push an old one out of a device's three. The relay notices at the next ping, and sends the device to ask again.

## One line, one call

At 40 ms between any two sites, by count:

| Option | First byte, relayed |
|---|---|
| A control connection; the laptop dials a second one with a token for each call | 320 ms, or 360 with TLS on the second |
| Calls multiplexed inside the idle TLS connection | 240 to 280, but the relay decrypts and encrypts every byte, and needs flow control of its own |
| **The idle line itself becomes the call, and the laptop opens another** | 280; measured 287 to 301 |

The line drops from TLS to bare bytes. That loses nothing in TLS's buffers only because `Accept` and `Calling` are the last frames, and the caller speaks first.
One line at a time would put a crowd through at ten callers a second, so each ring says how many wait, and the laptop opens up to 32.

It also gives each call a fresh port whose outside address the relay has just seen. So **a dial on the LAN, a dial back and a punch are one mechanism**: both ends listen at
their line's port and dial all of the other's addresses. The plan had three stages, one after the other. A laptop needs no standing port beyond loopback.

A wrong guess: that the punch would always beat the relayed handshake, 240 ms against 280, so that reads need never move. Between two home routers the direct
path came at 246 to 344 ms, and its median of 328 was after the first relayed byte. Probably one first packet often arrives before the other router has opened. So the client
does move: it holds new requests until the relayed connection is owed nothing, and swaps.

The router that answers unasked packets was punched in 100 of 100 tries at 40 ms, since the relay tells both ends at the same instant. The tests have no delay, and accept either path there.

## The relay holds no bytes

It peeks at one socket, writes to the other, and discards what was taken. There is no buffer or pipe for each call, and a holder that stops reading fills only kernel buffers of fixed size.
`splice` would save two copies for four more descriptors a call. It was not tried, as one core already passes the target of 900 MB/s.
The receive buffer is a trade: 768 KiB is about 190 replies of 4 KiB, all counted as served, and a 50 Mbit/s link at 40 ms needs 250 KB of window.

Each member has one place in the queue for each direction. With 12 calls against one under `--mbit-s`, the test requires the single call to get two thirds to four thirds as much.
A relay cannot see its link's rate, so without that option only its processor is divided by members.

## A relay that answers pings and spoils calls

The laptop cannot tell, and a reader cannot tell it. Standing by at two relays always would double the idle 28 B/s, past the target of 30. So it takes a second only after a ring.
The reader diagnoses nothing: it dials again only after trouble, so each dial puts the last relay one place down. A relay that never rings at all still hides its idle devices.

## A silent change of address

| Pings while it is being read | A gateway's next read, s |
|---|---|
| Every 7.5 s | 5.2, 5.2, 8.9, 6.4, 5.4 |
| **Every second** | 5.5, 1.8, 1.9, 1.8, 1.6 |

The 5.5 was on a busy machine, and was not traced. After roaming, which the kernel announces, reads resume in 1.8 to 2.3 s, against a target of 0.8. By count, a second of that is the
client's `MAX_STALL` before it dials beside a silent connection, and most of the rest is finding the silence, the call, and the peer's new link to the grantors.
Dialling at once would still miss, and would spend units twice at every gap in Wi-Fi.

## Strangers

A relay copies the list of members at its own pace, so no crowd at it reaches the grantors. A peer has no such list, and closing every idle connection would make readers
take their spare mirrors for dead. It asks about the keys that were served nothing, in one question every 4 s at most, and remembers the members among them.

## What went wrong on the way

- The first timing of roaming gave 0.02 s. The gateway had cached the file. Three tests had the same hole, and now require that the peer served more.
- The kernel refuses nftables rules that rewrite payloads inside a user namespace. So altered bytes are tested on loopback, with a proxy before a relay, and in the lab.
- A download through a 50 Mbit/s link gave 59 to 89% while builds starved the script that delays packets. It took the same 116 or 117 units in the six runs that counted them, so no read was repeated.
  With priority it gave 88 to 89%. Headers take 4.4%, and the command's start about a second of 18.
- A caller could have filled its own frame with addresses, so that the ring overflowed the laptop's limit and broke its line. The relay cuts the list.

## Runs

All are on one shared machine of 32 cores. [The performance page of that release](performance-before-on-demand.md#behind-routers) has the table. One run each, at seed 1, with every check passed:

| Scenario | Read p50; p99, ms | Over 200 ms or refused | Longest stall, ms |
|---|---|---|---|
| `laptops.toml` | 90; 705 | 13% | 2,890 |
| `routers.toml` | 98; 852 | 15% | 1,908 |

Reads that need no relay, at b1f03b6 and at its parent, in turns. The machine's noise is larger than any difference:

| | Before | After |
|---|---|---|
| `bench serve --size 4096`, thousands of reads a second | 65, 49, 57 | 63, 52, 58 |
| `short/studio.toml`, read p50 in ms | 0.85, 0.88, 0.94 | 0.93, 0.90, 0.85 |

libFuzzer ran `to-relay`, `from-relay` and `ways` for 20 s each, 0.9 to 1.8 M inputs, and found nothing.
