# One list of rights for a restore and its dry run

## The problem

A restore must take every right from a device that it does not trust, and `--dry-run` must say what each device keeps. These were two lists, written by hand in two crates. The dry run simply printed "nothing" for an untrusted device. Testers found [three rights](bugs/restore-keeps-unlisted-rights.md) that were in neither list, and [one](bugs/restored-team-outlasts-its-removal.md) that was taken so thoroughly that `remove --team` no longer found the device.

## The rule

`MemberRights` is the list, and one file of the ledger reads it, words it and takes it away. The dry run makes a restored ledger in memory. KEEPS is the list as read from that, and LOSES is the rest. So a listed right that a restore forgets to take shows as kept.

`remove` needs no list to end these rights, as a removed key can make no request. It only has to find the devices, which is why an untrusted member now stays in its team.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| An untrusted member of a team | It is suspended, which is a new part of the ledger | Removing it cannot be undone, and a name may be left out of `--trust` by mistake. Listing it under the team but not among the members needs no new part, but removals and the ledger's checks take such a device for a removed one |
| A trusted receiver | It ends, as grants do | Listing it would do for a careful reader. But the administrator cannot know that an owner has stopped, and the harm is writes into that owner's folder |
| A mirror that an untrusted owner appointed under an allowance | The restorer answers for it, as already for a demoted administrator's | With a denied sponsor the mirror would get no more disk, and a lost server is the usual untrusted owner. Keeping the allowance would undo a denial |

## What it cost

- Each receiver must run `receive` again, and an untrusted relay needs a new invitation.
- A mirror that passes to the restorer is charged to that device's limit, not to the former owner's.
- A suspended member takes a place in its team.
- The command builds the restored ledger twice. That was not timed.
- `remove` still has its own test of what a team's manager may remove, since old logs replay through it.
