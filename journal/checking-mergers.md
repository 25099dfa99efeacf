# Checking mergers

The claim was that a merger that dies, stalls or lies costs only time, and little of it. It was checked by reading the
code, by tests on a paused clock, in the simulation and in the fault audit.

## Seeing sealed frames

The simulation's checker reads batches and notices off the wire, to know which credit a dead peer may have spent. Those
that pass a merger are sealed. A hook in the product would have shown them, but only as the product believes them to
be. Instead the tap overhears each seat's key, which travels on the member's own connection, and opens the frames itself.

## What a fault costs

Eight peers with the production budget and link, on a paused clock with 1 ms for each hop. A refill takes 4 ms.

| The merger | Longest refill |
|---|---|
| Dies | 6 ms |
| Is paused | 67 ms |
| Drops, alters or swaps frames | 9 to 70 ms |
| Is slow by 15 ms a hop | 49 ms, and it is replaced within a second |
| Dies, or is paused, with the leader | 26 ms, or 81 |

## What was found

No promise broke in 2,000 seeds, half of them with mergers, nor in three seeds of the fault audit. All the bugs cost time.
Seeds 200 to 2,199: 84,128 faults, and no failure. Honest peers served 8.4 million operations. They got 604,053
advances, and sent 84,815 claims to later leaders. 834,196 batches went through mergers, which failed or lied 7,365 times.
38,135 revocations were acknowledged; the most that a leaf got
afterwards was 60. 2,032 grantors were added and 2,794 removed.

| Bug | Mended by |
|---|---|
| A retired merger's members all moved to the others before its replacement had connected. With two mergers, a second slow one then had nothing to be compared with, and stayed | A new merger's share of the runs waits for it |
| A member's smoothed delay followed it to its next merger, which was then replaced as slow | A seat starts with no delay |
| Members that had once left a merger counted against it when it was appointed again | They count until it retires |
| A device that had failed as a merger got a new post by starting a new run | Failures are kept by device |
| Notices for an idle member went on to its retired merger, so it missed its own removal | They take a merger only while the seat lasts |
| A merger's connection reviewed the seating as its runtime shut down, so a seed did not replay | It only unlinks |

## What is left

These follow from the rules, and were not measured.

- A merger is judged by the median of its members, against the other mergers. One that delays a minority of its members,
  or mergers that are all slow, can keep each refill just short of the time at which a member leaves.
- A silent merger whose members are all idle is not noticed. They hear nothing until their next batch, or until their
  seats lapse. They hold no units by then.
- A member that floods its merger with large valid batches slows the other members, and the merger takes the blame.
