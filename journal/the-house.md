# Where the lines between crates run

## The problem

Three jobs had no place of their own. Downloads were 38 files inside `client`, beside the verified reads that are the main job. The record and the rule of publishing were inside `content`, beside the proofs. The rest of publishing, with the watch, was in the command, where `serve` imported it from `commands::share`. So a newcomer who opened `client` or `content` to follow a read met mostly other things.

The aim was to move code and change no behaviour. No figure of speed was taken, and none was expected to change.

## Copies on disk

The library's manual promises `capability.download(..)` as a method of `Capability`, and `KeptCopy` in `countdown-client`. Rust allows such a method only in the crate that defines the type. The options were weighed by reading, and only the last was built.

| Option | What it costs |
|---|---|
| `copies` above `client`, with an extension trait | Every program that downloads needs a new dependency and an import. `put` needs the copy's record, so it would have to leave `client` too |
| Rename `client` to `reads`, and make `countdown-client` a facade over both | The method is still a trait's, so programs still need the import. A wrapper type would avoid that, by repeating every method of `Capability` |
| **`copies` below `client`, reading through a trait** | One trait, `Remote`, of 21 methods |

`Remote` is long, but it is the whole of what a copy asks of the network, which used to be spread over 11 files. It is generic and not `dyn`, so no block pays for a boxed future. `client/src/download` keeps the public methods, and the parts that read the client's own cache of listings or ask the group.

`Inventory` went to `copies`, and the count of reads in flight to `scheduler`, as both sides use them. That count was called `Window`, which means something else here, and is now `InFlight`.

One thing can differ for a program. `KeptCopy`'s methods take `&impl Remote`, so the compiler no longer turns an `&Arc<Capability>` or a `&&Capability` into a `&Capability` there.

## Publishing

The plan was one crate. That cannot be, as it would be a cycle. A download notes what it has fetched in the folder's record, and mirrors and receivers use the record and the excludes. But a publication uses the client, the mirrors' offers and the receiver's batches. So there are two, and the line between them is the network:

```text
publisher ──▶ receiver, mirror ──▶ client ──▶ copies ──▶ publishing ──▶ content
```

- `publishing` has the record, the rule, excludes, the guards against a missing disk, and the run that applies them to a folder.
- `publisher` has the folder's turn, the questions to the owner, the announcement, the watch and deliveries. It shows things through a trait, `Audience`, which the command implements.

The scan, the hashing and the test for a finished file stay in `content`, as a mirror that adopts a folder uses the first two, and the hashing uses the third. The scan knew the excludes, and now asks a trait, `Chooser`. What release 0.5 kept of each folder is read in `content`, since a prune must keep those trees, and is interpreted in `publishing`.

The cost is `content::store`, which makes about 40 inner names of the library public. Making a version reaches deep into the stored format, and that was hidden while both were one crate. The alternative was to leave the run in `content` and move only the record and the rule. Then `content` would depend on `publishing`, and the proofs would still share a crate with it.

`share`'s options are declared twice: for `clap` in the command, and as plain fields in `publisher`. The compiler checks that they agree.

Still out of place: `publisher` words its own notes and refusals, with the names of the command's options. Its `Contents` also serves `grant`.

## Decisions by a message's words

A search for comparisons with a sentence, or with a refusal that holds only text, found two. Grantors knew an unfinished command and an overtaken one by their words. They are now `Refusal::Unfinished` and `Refusal::Overtaken`. Logs of formats 4 to 8 hold the first as a sentence, so replay still knows that sentence, in `is_unfinished`.

A watch still reports "no trouble" as an empty reason. That is stored, and no wording can change it.

## One word, one meaning

| Word | Keeps the meaning | Renamed |
|---|---|---|
| Home | A device's folder | A leaf's *depots*, and the grantor's `Arrivals` |
| Allowance | A line's part of the window | A reader's `Stakes`, a grantor's `DeviceMemory`, a comparison's `limit`, a mirror's `DiskLimit`, a link's `amount_left`, the ledger's `allowed_owners` |
| Fence | Of a revocation | The `Floors` that hold back late commands |
| Gap | The wait that grantors ask of peers, between batches or checks | The `spacing` of entries, the `interval` between beacons, a `lapse` in the record of contacts, a `Doubt` about a sequence, a version's `omissions` |

Older entries keep the old words. For a leaf's peer, "anchor" was the first thought, but the watch and the portal's page use that already.

What users and their programs read has not changed: `Options::homes`, `Client::fence`, both metrics of the gap, and the gaps in a sequence or a read log. Two messages keep the name `homes` for `serde`, because the recorded bytes of a message are derived from its names. Recording them again would have hidden a real change.

## Long files

A file was split where it had several jobs, and never for its length alone. `counts.rs` has 580 lines and stays whole: its private fields are the proof that no other code changes a count.

## Repeats

A search for runs of six equal lines found 637 pairs. We read the 125 that it does not rate as boilerplate, and searched the product again for runs of three, without signatures. Few of them were a rule written twice.

| Repeat | Outcome |
|---|---|
| The checks of an appointment, the end of one, the route to a shared folder, reading a file of the log, and listing a copy's records | Each is written once |
| `crates/upgrade` beside the ledger | Stays. It is frozen, so that format 2 replays as it did |
| Signatures of `Source` and `Network`, lists of fields, and runs of constants | Stay. They hold no rule |
| The first steps of tests, mostly of restores | Stay, so that each story reads by itself |
