# What a pass pays for

## The problem

`--passes 1` was priced as one `get` by one device: each folder's listing and each block, and a margin for one crash or for a sixteenth of waste. Testers found eight ways in which ordinary work ran out under it. They have three causes.

| Cause | Seen |
|---|---|
| A tool paid to look up single names | 195 of 300 files read after `exists`. About 180 of 300 through symbolic links. `get --paths-from` of 300 of 400 failed |
| Each device took a shared count for its own | Eight members lost a fifth of their frames. A pooled child was refused before the middle. One crash cost six members 288 units, with a margin of 179 |
| A portal caches nothing | wget got 468 of 500 folders, and 8 of 48 linked frames with three passes |

A larger count would mend them all, and let a thief read more. So the first two now waste less, and only what cannot be saved is priced in.

## Names come from their folder

A folder's page costs the same unit as one name, and the pass has paid for it. `client/src/look_ups.rs` is where every `stat`, link and named path is looked up.

- The first two files of a version are looked up alone. That is quicker, and free for a missing name.
- After that a look-up lists the folder. A symbolic link does so at once, since `cat` is a new process for each, and only the listing on the disk helps the next.
- A folder of many pages is tried at its 1st, 2nd, 4th look-up and so on, for as many pages. So three names in a huge folder cost four units.
- If a peer has the file and not its folder, the name is asked for alone.

The mount's rule, two single look-ups in each *folder*, was rejected by arithmetic: with three files to a folder a pass has 4 units for each, and would spend 6. It suits the mount because its look-up fetches the first block, which the pass pays for.

## Devices share one margin

The group tells each device its *portion* of a shared count, and the device wastes at most a sixteenth of that.

| Holder | Portion |
|---|---|
| A member of a team of N | Half of an Nth of the count, and half of what it has read. These add up to the count, however the work is divided |
| A pooled child | What it has read, and an equal part of what the parent has left. If its ceiling is above that, at least 16 children are assumed |

Counting only the members that have drawn a leaf was rejected: eight that start in turn would get 2.7 times the margin. Earning by reading alone is strict, but gives every task a slow start under any count. Nobody knows how many pooled children will follow. With the portion alone, 24 tasks with a child each ran out at frame 591 of 600, against 343 before. So a child whose ceiling is above the count also earns its guesses at further files, one for 30 blocks read. One for 15 was tried first. On an overloaded machine that test then ran out at frame 595, probably as each task also pays for its own listing and first look-ups.

## What is priced in

- A crash forfeits a window for each device. A team's margin is that of its devices' equal parts, added up. An owner may now ask a team's size for this.
- A link's pass counts two listings of each folder, each symbolic link as a copy, and a unit for each link on each request's way. It leaves out the circles that the portal refuses.

## What it costs

- A member reads less far ahead at first. One of eight starts with a sixteenth of the former allowance.
- A child whose ceiling is far above its work, but below the parent's count, may still waste a sixteenth of that ceiling.
- A third `stat` can fetch up to 1 MiB of listing. From then on a missing name can cost its folder's unit, once.
- A small grant to a team is up to twice its passes, as one to a device already was.
- Members that join after the grant, and pooled children, have no window of their own in the margin for a crash.
