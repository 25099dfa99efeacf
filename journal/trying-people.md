# Trying teams and links

Teams and the portal were new, and only their authors had run them. So each rule was tried from both sides, as an administrator, a manager, a member and a viewer.
The cluster was one `countdown up` on a release build, with curl, wget and headless Chromium. Each case ran once unless a count is given. The machine was overloaded, so nothing was timed.

No case leaked a file, passed a count or outlasted a removal.

## Found

| What | Verdict |
|---|---|
| [A page showed a link's first allowance](bugs/page-shows-first-allowance.md), also after a top-up | Fixed |
| [The guide's wget line deleted `index.html`](bugs/guide-deletes-index-html.md), and saved a page under a linked folder's name | Fixed |
| [A running mount or gateway keeps a replaced leaf](bugs/members-mount-keeps-old-leaf.md) | Open, with a script |
| Under `--follow`, `curl -C -` gets 428 after the portal restarts, though the file is unchanged | The gateway's rule against joining two versions. The portal's record of parts might be enough by itself, but that needs a proof. Now stated in the manual |
| A manager can remove a portal that is in its team, which ends every link on it | Only an administrator can put it there. Now stated in the manual |
| A member that was shut out by `revoke --holder` can be delegated to by another member | As for any device. `remove` ends that |
| A member's `revoke`, `top-up` or `renew` of the team's grant is told to ask the holder to delegate | Rightly refused, with poor advice. Left |
| wget saves `p%41.txt` as `pA.txt` | It does so from Python's `http.server` too |

## What held

| Rule | Tried | Result |
|---|---|---|
| A manager's bounds | Inviting outside the team, limits, members, managers, an heir, adding or removing a team. Removing an outsider, and an administrator, owner, mirror and relay inside the team | All refused. It could invite and remove ordinary members |
| A removed manager | Its invitation, and a device that it had admitted | The first ended, and the second read on |
| A join during a removal | 3 rounds of 30 joins and reads, with `remove --team --wait` among them, and a limit of 25 | 9, 19 and 25 joined. Each receipt had that number, and all 53 were refused afterwards |
| A pooled count | 12 members on exactly enough: 12 reads in turn, then at once 360 reads, 24 writes, and `--passes 12` | All 48 jobs succeeded. A 13th read was refused |
| Tools under a team's id | `ls`, `cat`, `get`, `mount`, `gateway`, `run`, `put`, Python's reads and writes, a short id, a new version, a top-up, a frame retried on another member | All worked |
| Staying in the team | An outsider's read and write, and a delegation to it. A barred member after a renewal of the grant | Refused |
| Ending a team's access | `revoke --holder team:NAME` by a holder that had delegated to it, and `revoke --share --path` | Members were refused, whether or not they had drawn |
| A link's paths | 14 ways out: siblings, `..` plain and encoded, symbolic links, checksums of another folder | 400 or 404, in the words for a missing file |
| Wrong and revoked links | A longer or shorter secret, and the id in its place. Pages, files, an empty file, HEAD and checksums after a revocation | 404, and 403 in words. A download of 30 MiB was cut at 7, and got no `delivered` row |
| The secret | A search of every home, and the portal's log | Not found |
| Names and labels | 20 odd names, and a label with markup, an escape code and a change of direction | Text in the page and in `show`, `access` and `audit`. The page reads well at 500 pixels |
| Shared HTML and SVG | Opened in Chromium, and HTML named `.png` and `.mp4` | The first two were saved, and none ran |
| Restarts | The whole cluster, under a running portal and a member's mount. A link's top-up and renewal. A portal with TLS that is an on-demand mirror | All carried on |

Not tried: a restore, a proxy, a full disk, playing from the page, or any other browser.

## The tests that the authors changed

| Test | Verdict |
|---|---|
| `guides::a_contractor_leaves` | Stricter. Every old assertion stays, and the count rises by the team's grant and one leaf |
| The ledger's `histories/commands.rs` | As strict. A grant may fail only once its issuer is removed, and only a child of the named capability can stand in as the parent |
| `endings/random_roles.rs`, and `Reply::of` in the gateway's tests | New match arms, and moved code |
