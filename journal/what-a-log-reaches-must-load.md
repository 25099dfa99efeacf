# Whatever a log reaches must load again

## The problem

A load checks about fifty rules of the ledger, and a replay checks none. So a command that breaks one works for hours. Then each grantor writes a snapshot, deletes the one before, and cannot start again. All have the same state, so a majority is no help. [`grantor require` did that](bugs/require-makes-the-ledger-unreadable.md) in release 0.8.

## The options

| Option | Verdict |
|---|---|
| Check after every command, and refuse | The check takes time in proportion to the ledger. Not built |
| Do not check a grantor's own snapshot | Its hash shows that it is what the grantor ran on, so this is tempting, and deletes code. But a member also takes snapshots from others, and a restore from any file. A ledger whose counts do not add up must not spread unseen. Not built |
| Write the snapshot, and load it before the old one goes | It would also catch a fault of the encoding, but needs the memory of two ledgers, about 1 GiB more at a million capabilities. Not built |
| Run the load's check on the state before it is written | Chosen |

The check runs on the copy that is about to be written, on the thread for long work. It needs no second ledger. Its time at a million capabilities was not measured.

If it fails, the grantor keeps its last snapshot and the log since, from which a start gets to the same state. It goes on working, shows the trouble, and tries again as it does when its disk has no room for a snapshot. A first version had its own flag and its own way out of the wait for a snapshot. The path for a short disk came at the same time, and made all that needless.

## Finding such commands first

The ledger's random histories checked every state, but each knew a handful of commands. `every_command` knows all of them, and restores the group along the way. It reads the names of the commands from their type, and fails if one never took effect. So a new command cannot be left out, nor be listed with arguments that are always refused.

That second guard paid at once. The first table asked `require` for releases later than the program, which the leader refuses, so it was hardly ever applied.

Its 256 histories take about 13 s in a debug build, and fail on release 0.8.
