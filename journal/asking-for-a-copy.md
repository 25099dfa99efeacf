# A command that says "safe" asks the mirror

## The problem

`tag` went by the ledger's count of mirrors. That count takes in a mirror of other paths, a mirror of the shared folder itself, and one whose disk has died since its report. [Each lost a tagged file](bugs/tag-trusts-a-count.md) after exit 0.

## The rule

There is one question, `ask_which_are_lacking`: does this mirror hold these hashes now, apart from the originals? `--wait`, `tag` and the receiver's `prune` ask it for their files. `mirror add` and `mirror verify` are about all versions, so they have the mirror look at its whole disk, and then ask what it lacks of the pinned ones. `adoption` tells `tag`, `mirror add` and `mirror verify` whether an adopted folder is the shared one. No message is new, so mirrors of release 0.8 answer too.

## Options for `tag`

| Option | Result |
|---|---|
| Count only mirrors of the whole share in the ledger | A rule of the ledger uses that count. A mirror in place and a dead disk still pass |
| Call the wait of `--wait` | It needs every appointed mirror, where a tag needs one. It needs the shared folder, which another owner lacks, and never counts the device that asks |
| Ask `Check::Held` of the version | One round trip, but it counts an adopted original, and an earlier publisher's working folder |
| Count no adopted file | A mirror that was seeded with 10 TB would have to store them again for the first tag |
| **Ask for each file, and count an adopted folder that `mirror add` would accept** | Chosen. A mirror in place stores the files as a last resort, as for `--wait` |

## What it costs

`tag` took 0.04 to 0.05 s on release 0.8, whatever the share's size. It now takes 0.07 to 0.09 s for a few files, and 0.49 to 0.88 s for 20,000. Those are three runs each over loopback, of an optimized debug build on busy cores.

It takes a round trip for each 1,000 files, and two where a mirror has adopted the shared folder.
