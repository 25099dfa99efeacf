# When grantors change their addresses

## The problem

A link hung up after 15 s without work, and heard of new addresses only while it was connected. A peer that was idle while all three
grantors moved never found them again. `status` called it "serving", because it completed a handshake.

## Running devices

| Option | Verdict |
|---|---|
| Grantors dial the peers to tell them | Holders do not listen, and laptops often cannot be dialled |
| Idle devices call in every 15 s | 2,000 handshakes a second for 30,000 devices, and three quick moves still fit between two calls |
| Stay connected, and ping after 5 s of quiet | Kept. The grantor already pushes each new roster |

Peers stay connected, and so does any process that has a home to keep the roster in. The ping finds a grantor whose machine left without closing the connection.
The cost is an idle connection for each running mount or gateway, against a limit of 16,384 at each grantor. That was not measured at full size.

## Devices that were off, and groups that moved at once

Grantors take each other's addresses from the Raft membership, which only a majority can change. So a group that moved at once cannot repair itself.

| Option | Verdict |
|---|---|
| An administrator sends the addresses to each grantor | A grantor that has just rebooted has no ledger yet, so it cannot tell who is an administrator |
| Edit the stored membership offline | A second way to write the log, outside the recovery rule |
| A file of hints in the home, which every dial also tries | Kept |

Keys are the identity, so a hint needs no authority and no expiry: a wrong one wastes a dial. Hints sit below the `Network` trait, so Raft,
recovery and the device's link follow them without knowing. The file is read at each dial, so a running process needs no restart. I first meant a hint to replace
one named old address. That fails when the device and the group remember different old addresses, so both addresses are dialled.

`status` now pings each peer, and shows `cut_off` for one that has had no grantor for 2 s.
