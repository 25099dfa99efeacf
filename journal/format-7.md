# Format 7: tagged parts

## The problem

Each release added a struct to the end of the ledger, a flag in it, a kind of epoch entry and a function to leave the format before. So a role was `format6.roles` and its issuer `added.issuers`, and two tests made an old ledger by cutting bytes off a new one until it parsed.
This round changes roles, debts, mirrors, lines, writes and teams, and several people do that at once.

## First, the fixtures

Release 0.5 (80544e2a) recorded a stopped home of each role, three killed grantors with credit out, and 335 histories from 271 of the ledger's tests. `write.rs` first gained roles, top-ups and a renewal.

Earlier histories were compared only after the upgrade, which drops remembered results, so a changed answer could pass. Those of format 6 are also compared before it.

## Options

| Option | Result |
|---|---|
| A struct `Format7`, as before | Not built. It adds a fifth place to look |
| A self-describing encoding, such as CBOR, for the whole state | Not built. It repeats field names in a million records, and formats 3 to 6 still need the positional reader |
| A tag and a length before each part | Not built. A length needs a second pass or a buffer for 100 MB, and is only good for skipping an unknown part, which a replica must never do |
| A tag before each part | Chosen. It costs 46 bytes |

One list in `state/mod.rs` declares the 45 parts by subject. The tags follow the order in which earlier formats stored them, so the same list reads those too. One number replaces the three flags, and the epoch entry names its format, so the next one needs no new kind of entry.

## What is left

A record inside a part, and a command, are still positional. A new field in one that was released needs a new part or a new variant.
