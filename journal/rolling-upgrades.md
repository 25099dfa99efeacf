# Upgrades that roll

## The problem

Every release up to 0.7 needed all devices and grantors stopped together. Three things forced that. The handshake knew one wire. A new leader's first entry put its own format in force, which stopped every older member. And a new grantor wrote the new snapshot at once, so its digest differed and it was outvoted. A program of another release said that no majority was reachable.

Release 0.8.0 takes one last stop. The question was what it must already contain, since a later release cannot add anything to it.

## What an older program must already do

| It must | Because |
|---|---|
| Accept a caller that offers newer wires too | The newer one can then speak the older wire |
| Answer a call that it cannot decode, and keep the connection | A newer client then needs no branch for each new call |
| Say which release and format it runs, even while held back | `finish-upgrade` and `grantor add` ask that |
| State its release to peers and in its run | It can then be forced out |
| Stop and give its units back when it is too old | Otherwise its windows stay held |

Keeping to the format in force is the newer program's job. It is built now all the same, because only then can it be tested.

## Decisions

**Telling too old from too new.** TLS's alert for no common protocol carries nothing. Three ways were weighed, and only the last was built.

| Way | Why, or why not |
|---|---|
| Marker names in ALPN, which a listener picks to say who is older | Release 0.7 offers none, and its stragglers are the first who need the message |
| One farewell frame from the TLS layer | Grantors' and peers' farewells have different bytes |
| A listener agrees to any earlier wire, and its server sends its usual farewell | The alert then means that the listener is older. It costs a check in three servers |

With the real programs of 0.7, `caps` and `serve` exit with 4 in 20 to 35 ms, in both directions, and say which side to upgrade. The `status` of 0.7 prints the reason for each grantor, but still ends with "no majority". One grantor that is too old ends no call while the others can form a majority.

**The caller's release is in its TLS hello.** The first plan had peers refuse only old wires, so that a fix which must be forced would raise the wire. One more ALPN name makes `require` exact, at no round trip.

**Terms that a peer cannot enforce.** The first plan kept each run's wire, and had the allocator compare it with each capability's terms. That touches grants, reserves, advances and claims, and every model of them. Instead `require` supersedes older runs and bars new ones, and new terms wait for `require`. A superseded run already gets no unit, and the models cover that. The price is that a new kind of term waits for the last peer and reader.

**An outdated device stays connected.** Closing its connections, as first planned, would strand its peer's units until its next start. It gets a refusal for every call but its status and `EndRun`.

**The switch is an epoch with a foreign token.** The leader's office already resigns at one, and takes office again. A command would have changed the rules under a running allocator. Remembered results are kept, where earlier switches dropped them: a prototype that dropped them applied top-ups twice in two runs of three.

**A backup keeps the format in force.** `restored_as` entered the newest format, so a backup that was taken amid an upgrade would have been of no use on the way back.

**The next release is an edited copy of the source.** A switch inside one program would be cheaper to build, but its old half could decode everything, and so would prove little. A patch would break whenever an enum grew. `scripts/next-release.py` edits by short patterns. Its first version copied `.cargo` below the original, so Cargo read the flags twice and built 266 crates.

**The record of messages is generated.** Samples written by hand would miss new variants. `serde-reflection` keys types by their bare names, and we have several called `Role`, `Check` and `Report`; it was not tried. A small deserializer makes one value for each variant.

## What was seen

The roll ran ten times, with seeds 1 to 10 and debug builds, on a machine that was busy with other work at a load of up to 300. All 34 checks passed each time. Each run had 11,596 to 14,882 steady reads, and none failed, but for followers' reads of a file that had been overwritten, which are allowed. The slowest took 32, 36, 39, 49, 52, 76, 160, 214, 244 and 247 ms. That includes two lost disks and a killed leader, so it is no measurement of orderly restarts. No control with a planted bug was run against the roll.

The simulation played 200 seeds with the switch at a random step. All 200 switched, six of them after a refusal, and none failed.

## What is left

- A peer that is too old for a reader looks silent to it. The grantors' message comes first in the documented order.
- `require` stops all older runs in one entry, and leaves no audit row.
- A stopping peer without a majority still leaves its units for its next start to return through the log, as before. Nothing there changed, so no model did.
- The record does not cover what follows a frame's message, such as proofs and manifests.
- The simulation switches the format among new programs only. Mixed releases are met only by real processes.
