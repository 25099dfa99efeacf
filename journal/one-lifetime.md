# One lifetime for long-running commands, and what counts as idle

## The problem

Seven commands run until they are stopped. Each had its own `select!` of reasons to end, and no two had the same. `get --watch`, `gateway` and `mount` [outlasted a restore](bugs/get-watch-outlasts-a-restore.md), and a portal [outlasted its removal](bugs/removed-portal-never-exits.md).

## The rule

`Lifetime`, in `src/lifetime.rs`, is the one list: a signal gives exit 0, another group in the home gives 6, and a removal gives 4. A command awaits it, or hands it to work that tidies up by itself. `mount` is left out: ending it [showed its job an empty folder](bugs/restore-empties-a-mount.md).

| Option for a removal | Why not, or why |
|---|---|
| Every command asks the grantors | A farm has thousands of mounts and gateways, and they already learn of it as a revocation. They stay up and refuse, so that tools get an error and not an empty folder |
| The grantors tell each connection | An idle portal need not have one, and it needs a new message |
| Only commands with no traffic of their own ask | Taken. That is `portal` and `share --watch`, at one query in 5 s each |

## Idle devices

`devices --idle` feeds `remove` in the fleet's guide, so a wrong row removes a working machine. Each device calls one grantor, and only that one records it. Three things lose such records: a crash, an old disk and the removal of a grantor.

Copying the records among the grantors would survive all three, but adds traffic for every connection. We took the cheaper rule: a record counts only from the last such event. Only a clean stop writes a file that vouches for its time, and the next start replaces that file at once.

It costs history. After a grantor's crash, reboot or removal, `--idle 7d` lists nothing for a week, and says why. `LAST CONTACT` still shows all that is known.
