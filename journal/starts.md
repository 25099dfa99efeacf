# Starts: a witness is necessary, but not enough

Two details were replaced in [vouching](vouching.md): `--vouch` now needs proof that the last witness is gone, and a recovering
member is no longer excused from storing a stranger's start.

## The problem

A witness proves that nothing was written under its runtime folder since. When a home is copied to a new machine, the old
machine keeps a disk and a witness that agree, until it reboots. Started again, it was trusted at once. Nothing on that machine
can show otherwise, so the proof has to come from the other members.

## Options

1. Trust no start: always recover. A process restart while another member is down would stop a group of 3.
2. Bind the witness to more of the machine. The old machine is unchanged, so it would still pass.
3. Log each new start as a Raft entry, as a change of members. After a power cut to all there is no leader to commit it, so that
   case would need a second mechanism.
4. Keep a table of each member's newest start beside the log, and send it with every message of Raft.

We chose 4. The rule is in `recovery/starts.rs`. A start is a number and a random salt. A replica that recovers takes a new one.

## Why it holds

- With a leader, the new start goes to the leader before the entry that the replica waits for. Every append carries the table, and a
  follower writes it no later than the entries. So a majority without the replica knows the start.
- With no leader, every member stores it before its second answer.
- Take any set of voters with some old homes in it, and the old home that was superseded first. At that time the others were
  still current, so one of them was in the majority that stored the new start, or else all stored it.
- That one may be neither the candidate nor the old home. So replies carry the table too, and a candidate that learns of a newer
  start after it has counted the old one's vote counts no more in that term. Without this, a member that missed a move could be
  elected by an old home and a member that knew better.

## Details that matter

- **A proposed start is stored before anyone hears of it.** Otherwise a crash could make the next attempt lower than one that a
  member holds, and a sound replica would later be refused.
- **Folders of 0.4 have no start, so they recover.** A home that moved under 0.4 leaves two witnessed folders that nothing tells
  apart. The cost: after the upgrade the group waits for every member, or for `--vouch`.
- **A vouched start has the lowest salt.** It loses to any start that recovered after the folder was left, which proves the operator
  wrong. The refusal teaches it the newer number, so a second `--vouch` gets through.
- **Two copies that run together would put each other out of work in turn.** So the leader first asks the member's address, and
  declines while a trusted replica answers there.
- **A recovering member that does not know the asker is excused from storing.** It takes no stranger's word, and it hears every table
  before it votes. A trusted one is not excused.
- **Segments have version 2.** Release 0.4 takes a record that it does not know for damage, and would set the folder aside and start
  empty. An unknown version makes it stop and change nothing.

## Cost

About 45 bytes on each append and reply for every member that has ever recovered. A recovery takes two more writes, and three with no leader.

## Evidence and limits

The recovery model has moves, returns and the upgrade. It finds the loss in 7 steps with no starts, in 10 with two homes of five, and
in 9 if a witness of 0.4 is believed. Two moves of five with an explicit election outgrew 24 GB, so there the candidate's rule rests on
the argument above and a unit test. The simulation has `MovedHome`.

A copy of a running machine's memory has the same witness and start, and is still outside the promises. So is a key that is founded
twice, on two machines, before the group's first election.
