# Members that fall behind

Three bugs had one theme: the group knew too little about a member that had been away. None lost data.

## It does not know the newcomer

A grantor accepts calls only from keys that it knows. One that [missed a replacement](bugs/majority-with-newcomer-stays-down.md) refused the newcomer, so two running members of three made no majority.

| Option | Verdict |
|---|---|
| Accept any key that knows the group's id | Every device knows it, and could then write the log |
| The newcomer shows something that only members have, such as an epoch's token | Not built. A removed member has it too, and could come back under a new key |
| The founder signs each addition | Not built. A grantor may be started with no `--founder`, and its administrators may all be new |
| Members sign each other's keys, and pass the signatures around | Not built. That needs a store and a way to spread of its own, and the log has both |
| **The leader signs the newcomer's key, and logs that before it makes it a voter** | Chosen. The first leader to add anyone after a member left is known to that member, so a chain always exists |

A member already believed what a known member said of newer ones. A signature is the same word, given earlier. It stays valid after a removal, so only a trusted replica with no majority heeds one, and never from or for a key whose tombstone it has.
An old or empty disk that knows no running member still needs `grantor add`, and so does a member whose newcomers were all added by release 0.5.

The recovery model needed no change. In it any voter could always ask any other for its vote, and any replica could answer a survey, known or not. The product now does a little more of what the model allowed.
The simulation's administrator used to rescue every lost member. It now helps only those that are held back.

## It is sent one snapshot after another

The log was kept for a snapshot while its pieces were being sent. [A member that was still storing it](bugs/slow-member-gets-snapshot-after-snapshot.md) held nothing back.

| Option | Verdict |
|---|---|
| Also note each request for entries, and Raft's progress | Not built. A member makes no request while it loads a snapshot, and only the leader has Raft's figures |
| Always keep a long log | Not built. A member that was down would replay it, and commands replay far more slowly than a snapshot loads |
| **Ask each member for its last entry, at each snapshot** | Chosen. It replaces the notes on sent pieces, and followers do it too, so a new leader has the entries |

A member that is stuck holds back at most 256 MiB, or twice the snapshot. One that misses two questions holds back nothing.

## It is elected while it applies its log

[Votes compare stored logs](bugs/follower-elected-while-catching-up.md), and storing is quicker than applying.

- A grantor with committed entries left to apply now campaigns after all others that can win. This has no threshold: the wait ends when it has applied them.
- That is not enough if it has the longest log, which takes only one entry that the other follower had yet to get. It is then elected, hands out its entries, and passes the lead to a voter that has applied them.

Refusing to campaign would have left the group waiting just as long. The first test of the second rule passed without it: it watched a follower apply the new epoch, which a leader proposes before it has applied anything. It now waits for a command.
Its second form failed with the fix, because the old leader was only half cut off: it still answered the new one, and was chosen as heir. It is now killed. If an heir cannot campaign, Raft gives the handover up after 2 s.

Seeds 0 to 299 of the simulation passed with all three changes, with 13,546 faults.
