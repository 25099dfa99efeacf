# Where the excludes are in doubt, nothing new gets out

## The problem

The group keeps a share's excludes. It has none for a share from release 0.3, and after a restore it lacks those that came after the backup. Each owner's home has its own, so whoever published first decided for all.

## Options

| Option | Why or why not |
|---|---|
| Check only the first publication | One with no new names passes, and the next gets the secret out |
| New state in the ledger | It is what the marks below amount to, at the cost of a command and a query |
| **A mark for each owner that has not published since, among the hashes of the ignore file's texts** | Chosen. That list already means "rules that are in force and that you may not know", and changes together with the version |

A mark is a hash of the owner's name that starts with 24 zero bytes. A restore makes one for each owner in the backup. An owner's publication removes its own, and `--allow-exposure` removes all. The mark of an owner who has left stays, as its rules stay unknown.

## What is refused

| Doubt | Refused |
|---|---|
| Another owner's mark | Every name that the newest version lacks |
| Only the device's own, from 0.3 | Such a name, if it was made or last written no later than its folder's time in that version |

Making a name dates its folder, so the second compares two times of one file system. It passes ordinary new work, but not a file that is copied in with an old date. It misses a secret that was
replaced by a new file, if the rule that left it out is lost as well.

The whole version is refused, also under a watch, since the step is needed only once.
