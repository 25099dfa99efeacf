# Replay that depends on nothing but the log

The ledger remembered refusals with their text, so that a retry got the same answer. The text was in the digest, and its length decided
when old results were forgotten. A build with one reworded message was outvoted for good. Reading found four ways in for Unicode's tables
too: the verdict on a look-alike name, the stored skeletons, the test for a letter in a name, and the test for NFC in a path. The last
two ran while decoding, so a newer table could have made a stored snapshot unreadable.

| Option | Verdict |
|---|---|
| Leave texts out of the digest | The states would still differ, and so would the moment at which a result is forgotten |
| Store a code for each refusal | Every new message becomes a change of format |
| Log only the refusal, and not the refused command | Wrong: a refused `renew` has already taken back credit, so the leader's copy would part from the replicas' |
| Pin the tables' crates | The standard library's come with the compiler |
| **The leader logs its refusal after the command, and alone judges new names. Decoding consults no table** | Kept. Skeletons are worked out when a snapshot is read |

Decoding used to put names in NFC, which could double them. A command of 2 MB was logged as over 4 MiB, fitted no frame, and nothing
committed again. Decoding now changes nothing, and the leader measures a command as it would log it. The first version of the fix let a
command span two entries, which made the leader's count of uncommitted bytes underflow. The test for the 2 MB command found that.

That leader also stayed in office, since its beacons got through. Beacons now stop counting when entries have waited for 5 s with no
commit. Giving up the term for good was rejected: with one follower down, the other cannot be elected without the leader's longer log.

## Format 4 without a second frozen ledger

Format 2 cost 3,185 frozen lines. Format 4 is format 3's layout followed by one struct, and a new leader's first entry switches the rules.
A changed rule keeps one branch for older entries. Ten random histories recorded by format 3, with 2,000 commands, must replay from each of
their snapshots to every later one. Two limits remain, both only while a log of format 3 is replayed: look-alikes are judged by the pinned
tables, and a reworded refusal shifts the point at which 32 MiB of results begin to be forgotten.

A restore and the upgrade from format 2 write audit rows outside the log. The upgrade's took the last row's date and an administrator's
name. No replica may read its own clock, and a restore must give the same bytes when it is repeated, so such rows now get the date in the
next leader's first entry. Rows that format 3 has already converted cannot be told from real ones, and stay as they are.

## Names in right-to-left scripts

`שרת-1` and `1-שרת` are shown alike. Banning names that start with a digit, as domain names do, would miss a pair whose first half is
already stored. A name now has a second skeleton, taken after bidirectional reordering, and is refused if either is taken.
