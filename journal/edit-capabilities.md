# An edit capability is two records that end together

## The problem

An artist had to own the whole show, or hold one id to read and another to write. A revocation of one left the other, and nothing said that they belonged together.

## The options

Only the last was built. The others rest on reading `crates/counts` and the ledger.

| Option | Verdict |
|---|---|
| One record with one count for both | A day of reading would use up the writes. A read's unit could also be spent at a receiver |
| One record with two counts | Every line, credit, reserve and debt is keyed by a record, so all that the promises rest on would change |
| The writing half as a child of the reading one | Every revocation would reach it for free. But a delegated writing half must draw on one parent and be revoked with another, and the tree has only one |
| Two grants that the client pairs | `revoke --share`, a removed owner and an overdraft would each end one half |
| **Two records, paired in the ledger** | Chosen. `crates/counts` did not change |

## The rule

Both halves have one holder, one scope and one issuer, and their parents are the halves of one capability. So a revocation that selects by holder, share or issuer takes both by itself. One that lists records passes through `with_forerunners`, which adds the other halves. `Ledger::check` fails if two halves ever differ, so every test and random history of the ledger checks this after each entry.

Two rules treat the kinds differently, and had to learn of pairs. A former owner is shut out of its team's *following* grants, and a member's leaf is barred by its id. A member draws both leaves at once, or a revocation between two draws would have nothing to pair.

## What it gave up

- A sweep renews one record, and issues the new one when it ends. A pair would need both kept unmarked until then, and a cancelled renewal would leave them live. So a renewal that does not fit one entry, about a thousand derived pairs, is refused. Renewing the stuck member's leaf is the advice anyway.
- A grant to many holders goes in slices with no units until the last. Pairs are made in one entry instead, 256 to a call. The client confirms no call until all have succeeded.
- `top-up --reads N --writes M` is two commands, and says so if the second fails.

## When a count is low

The first idea was a tenth of `granted`. That sum only grows: after ten monthly top-ups of 100k it calls 110k low, so every count would be low for good. The ledger now keeps what each count had right after its latest top-up.

Only a command that is given a share's name warns. A job's grant is sized to be used up, and would warn in every run. That also costs no question, since the name's look-up has the count.
