# Names that look alike

## The problem

`аdmin` with a Cyrillic letter was accepted as a new device, and a list file that named the folder `final ` granted
`final`. Both give access to something other than what the user read on the screen.

## Devices and shares

| Option | Why not |
|---|---|
| ASCII only | Studios name things in their own languages |
| Check in `Name`'s parser | Stored ledgers and logs hold such names, and must open |
| Check in the command | A member can publish through the library, and two invitations can race |
| Refuse mixed scripts only | `сору` is all Cyrillic |
| **In the ledger, for new names: UTS #39 skeletons, allowed characters, and one writing system to a word** | |

The rules come from `unicode-security`. Its version is pinned exactly, because replicas replay the log through its tables: a new
version is a new log format. Skeletons also join some ASCII pairs, such as `rn` and `m`, or `1` and `l`. Those are refused too. Case is not folded.

## List files

Spaces around a line are nearly always an editor's, so they are still dropped. The command first asks whether the name also exists
with them, or with some of them, and refuses if both do. An owner asks its catalog. A holder asks a peer, where a name that does not
exist costs no unit. So a padded list costs what a clean one does, but `delegate` then needs a peer to be up.
