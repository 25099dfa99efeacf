# Format 10, the first that rolls

## The problem

Some fixes after release 0.8 change what a command does to the ledger. Grantors of two releases replay one log side by side during an upgrade, and compare digests. So such a fix needs a format, and works only from `grantor finish-upgrade` on.

## Where a fix goes

| It changes | It goes | It works |
|---|---|---|
| Whether a command is accepted | In `screening` or the floors, which only the leader runs | Once an upgraded grantor leads |
| An answer | In `views` | At each upgraded grantor |
| What a restore keeps | In `restoring`, which no log repeats | At once |
| What an accepted command stores | Under `!replays_format9()` | From the switch on |

The last is the dearest, since its old branch stays for good. So each fix took the first row that could hold it. The refusals of a renewed window and of too deep a team are screened, though their siblings are in the commands.

Format 10 has one new part, the givers of windows, and two changed rules: [windows end with their giver](bugs/removed-owners-windows-stay.md), and [a count's full mark follows renewals and lost top-ups](bugs/low-counts-are-misreported.md). The wire is still 9.

## The proof

`crates/ledger/tests/format9.histories` has 502 histories that release 0.8 recorded. The test for earlier formats compares ledgers after converting both. That is too weak for a roll, in which a grantor can go back. So a second test requires the very bytes of 0.8 at every snapshot.

## What the fixtures taught

- The recorder of `tests/formats` no longer reached a leader's credit: 0.8 gives none until a share has had 24 requests. Its own check said so, and it now sends 48.
- A fixture with previews needs the frame before them to be durable. With log writes held for 20 s, nothing was acknowledged at all. With 1 s, 12 revocations were, and two of them are only in the previews.
- An archive cannot keep inodes, so an artist's unpacked copy counts as moved, and 0.8 itself asks about it. The story answers that question. It shows that a copy's bases survive, and not that an unmoved copy is asked nothing.
