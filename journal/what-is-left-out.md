# What is left out stays out, and a version builds on the newest

## The problem

At 727ece5 a share's excludes were a list in one device's home, read once by each process. Tests run against that release showed:

| Case | Result |
|---|---|
| `--exclude budget`, and later `--exclude '*.key'` | The budget was published |
| `--exclude budget` while a watch ran, from the same device or another | The watch's next version had the budget |
| `--path a --exclude budget` | `b/c/budget` stayed in the version |
| A second owner shared a folder that lacked the first one's fix | The old bytes came back, with exit 0 |
| `owners --remove` | The device stayed a mirror of the whole share |
| 200,000 patterns | An abort in 1 GB. With more memory, "error building NFA" at 1,531 MiB |

An ignore file that was empty for a moment had the same cause: nothing knew what the last version had left out.

## Where the rules live

The ledger holds the rules that the newest version was made with. One command sets the version and the rules, and names the version and
rules that its publisher saw. So the newest version always obeys the stored rules, and a publisher that lost a race is refused.

| Option for `.countdownignore` | Why or why not |
|---|---|
| Its text in the ledger | Every owner could always tell what it left out. But 200,000 patterns took 4.4 MiB, more than a command holds, and a watch asks twice a second |
| Read it from the newest version | It is not there if it lists itself or is a link to outside, and its peer may be off |
| **Its hash in the ledger, and its text in each publisher's home** | Chosen. The cost: an owner with another text, who never published with this one, is refused even if its text is stricter |

Comparing only with the last text is not enough. If the file is emptied while nothing matches, that version exposes nothing, and a key
that is written a second later gets out. So a text stays in force until a later one plainly leaves out as much, or until `--allow-exposure`.
Asking whether the file is open for writing would not do either: a script that appends line by line closes it each time.

A watch publishes the rest, and keeps the doubtful files out. Refusing the whole version would let one edit of the ignore file stop a show's updates.

Each home also keeps the patterns, with the id of the group that was told. Patterns that the present group was never told are added at the next `share`. That
one rule carries over release 0.3's lists, and those that a restored backup lacks. It leaves a gap: a second owner who publishes before the first has
shared again does not know them.

## Matching

The `ignore` crate reads `{a,b}` as a choice, trims tabs, and compiles all patterns into one automaton. `gix-ignore` follows git's own matcher, one pattern at a time. To
keep long lists fast, each pattern is filed under the plain text at its start or end. One run each of `share` on 20,000 empty files, in the test profile:

| Patterns | Peak memory | Processor time |
|---|---|---|
| 200,000 like `sh000123/**/*.tmp[0-9]` | 84 MiB | 1.0 s |
| 999,999 like `d000123/f` | 296 MiB | 3.1 s |
| 20,000 like `*x000123*`, which have no plain end | 34 MiB | 21 s |

The last kind is tried on every path, at about 50 ns each. An index of inner text would mend that, and no real list has needed one.

A test compares random lists with `git check-ignore`. It found one difference: git 2.47 lets `a**/b` cross folders, against its own manual. We follow the
manual, and the test skips such lists. We also differ on purpose in taking a lone CR for a line's end, so `Icon\r` must be written `Icon?`.

Making braces plain would itself have leaked: `*.{key,pem}` worked in 0.3. So remembered patterns are expanded once, and the ignore file of a share from 0.3 counts as a
former text in its old meaning. By hand, a share that 727ece5 made with that line was refused by the new program, which named `x.key`.

## Reverts

| Option | Why or why not |
|---|---|
| Refuse whenever another owner published last | Taking over with an exact copy would need `--allow-revert`, and people would add it to every script |
| Compare dates only | `cp -r` gives old bytes a new date, and a deletion has none |
| **Compare three ways, with this device's last version as the base** | Chosen. It needs no clock. A file that was copied from the other owner and then edited looks like a conflict, and is refused |

A device's first publication has no base. It falls back on dates, and on searching the last 16 versions for the same bytes. Old bytes under a new date pass
if no peer holds a version that had them.

The first design skipped the comparison whenever this device was the last publisher. But `share --path mine` makes it the publisher of a version whose other parts its folder
lacks, and the next whole `share` would undo those. The home therefore records a base for each scope.

## Former owners

`owners --remove` ends the device's appointment, and revokes the followers of that share that it holds. Freezing them would have left a mount silently stale.
Its grants to other devices stay, since revoking those would cut off every artist when a producer leaves the show. So a former owner who granted
a follower to a second device of their own still reads there, until an owner revokes it.
