# Commands that arrive late

A command can reach the leader after its sender has ended. The kernel resends it from a closed socket, or a paused follower passes it on. [One such command put a removed member back](bugs/late-packet-readmits-a-member.md).

## Options

| Option | Verdict |
|---|---|
| Have the kernel drop unsent bytes when a process ends | Not built. It leaves proxies and paused followers |
| Name each command in the home, as grants are | Not built. It does not cover a removal from another administrator's machine |
| Refuse by age | No promise may rest on a clock |
| One fence for all roles | Not built. A stream of removals would starve every addition |
| A fence for each role, in the ledger | Not built. It needs a format, and grows for ever |
| **A fence for each role, in the leader's memory** | Chosen |

## The rule

Each request has a floor: a position that its sender saw before sending. The leader notes the position of each command that ends a role. A command that gives the same role with a lower floor is not logged, and is answered as overtaken. A sender that still waits sends it again with a new floor, and a sender that has ended cannot. A repeat of a command that was applied gets its first result.

A new leader knows no fences, so it takes the start of its epoch for all of them. It does the like after 4,096 roles.

The roles are a team's members and managers, a share's owners and mirrors, and a peer's consent to mirror. Grants and publications have fences of their own.

## Cost, and what is left

One more round trip for such a command, if its device has not heard from the group since the removal or the last election.

[Settings and endings got fences later](bugs/late-setting-undoes-a-later-one.md). An ending yields to another device's addition [only once](bugs/late-removal-undoes-anothers-addition.md).
