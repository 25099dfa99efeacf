# Submitted work stays in its copy until a mirror has it

## The problem

In 0.8 a submitted file counted as downloaded, so that a colleague's later work could replace it without a word. That assumed that each later `get` brings a later version. Testers broke the assumption twice: with a `get` that had chosen its version before the `submit`, and with a server that was lost while its mirror was behind. Each time `get` destroyed the file, with exit 0.

## A `get` beside a `submit`

**`get` leaves alone each path that its copy has delivered since it chose its version.**

| Option | Verdict |
|---|---|
| A lock between the two | It holds a `submit` behind hours of download, and behind every watch |
| Compare version numbers | A receiver does not tell a writer its version, and the wire must not change |
| Read the record before choosing the version | Chosen. The order of the record's own rows decides, with no clock |

A holder hears of versions by a subscription, which may lag behind its own `submit`. So a copy that has ever submitted asks the group for the newest version after it has read the record. That is one more round trip for each update, and none for other copies. A watch that has passed over a path updates again at once, in case its version already had later work there.

## A share that goes back

**Unless a `--wait` has confirmed a submitted file, `get` sets it aside if the share goes back on it.**

A holder cannot tell a lost version from a revert or a deletion.

| Option | Verdict |
|---|---|
| Keep every displaced submission | Each turn of two artists on one script would leave a file |
| Refuse, as for an unsent edit | Every deletion by a colleague would fail a `get`, and stall a watch |
| Keep it if the path gets bytes that this copy replaced, or if this update brought its bytes under no name | Chosen, with one addition |

The addition: a file is also kept if its successor is dated before it. Without that, a lost version that also held a colleague's work goes back to bytes that this copy never replaced. The date can only keep a file, never delete one.

The files go into one folder at the copy's top. Beside their paths they would keep a deleted shot's folder alive.

## Cost

A revert or deletion of an unconfirmed submission leaves a hidden file for its author to delete. The record has one more row of 33 bytes for each submitted path, and another once it is confirmed. What remains is a lost edit that a colleague overwrites before its author's next `get`.
