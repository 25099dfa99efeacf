# A frame is a file

A scope compared names alone, and each name covered all that was below it. So `plate.####.exr` also covered `plate.0002.exr/secret`. `grant` [cut such folders out](bugs/frame-grant-reads-a-folder.md) of the range, which left three bugs: [a delegation](bugs/delegated-frames-read-a-folder.md) lists nothing, [a later version](bugs/following-frames-cover-a-later-folder.md) can bring a folder, and [the cut range](bugs/granted-range-is-refused-to-its-holder.md) was refused to its holder.

## The rule

A range of frames has a kind.

| Kind | Comes from | Covers a folder |
|---|---|---|
| Unstated | Typing it with no slash, and all that was stored before format 9 | Yes |
| Files | The ledger, which issues an unstated range so | No |
| Folders | A slash | Yes |

`Scope::delegated` gives a child's scope. A path that the parent has only as a frame becomes a range of that one frame, so paths need no kind. `Admitted::find` and `Scope::shows` enforce the kind at a peer.

The kind is stored as a last character of the suffix, NUL or a slash, which no earlier scope could have. So old scopes keep their bytes and digests. They also take the same steps to compare, which replay depends on.

## Options

| Option | Verdict |
|---|---|
| Two kinds, and parsing gives files | Not built. `revoke`, `get`, `share`, `mirror add` and the library's twins of those would each have to widen a scope again. One that forgot would spare grants or leave out shots |
| Two kinds, and the command narrows | Not built. The library's grants would still leak |
| **Three kinds, and the ledger narrows** | Chosen. What only selects is unchanged, and every way to issue passes one place |
| Show the folder in its parent's listing, and deny its contents | Not built. `cp -r`, rclone and a zip would fail at a stray folder that release 0.7 hid |
| Deny every path below a frame without looking | Not built. A frame may be a link to a folder, and a name below a file is simply absent |
| Have the client ask a peer about each frame that a listing lacks | Not built. A player's probe past the last frame would cost a round trip, and fail once the count is used up |

So a peer denied the folder, but a mount or gateway that had listed its parent called it absent. [A mark on the page](bugs/listed-stray-folder-seems-absent.md) has since mended that.

## Numbered folders

`delegate --reads --path sh###@10-30` follows the manual of release 0.7. As files it would succeed, and give the job nothing. Listing every sequence breaks [three ordinary delegations](bugs/delegated-frames-read-a-folder.md) of frames. So only a name with no extension is listed. For `v###.zarr` the job is denied, in words that name the slash.

## What went wrong on the way

- **An on-demand mirror does not pass `Admitted::find`.** It answers from what it fetched under its own right, if the holder's scope covers the path. That would have listed the folder. It turned up in a reading of that code, and has its own check and test.
- **A route named no peer below a frame**, as mirrors' paths are clipped to the capability's. The read ended with exit 6 instead of 4. Routes now go by names.
- **The first `delegated` searched three times for each path.** 4,096 frames by name took 1.2 million steps, and failed the test of that bound. It now searches once.

## Cost

Processor time of the command, as the median of five on a busy machine. Release 0.7 is a release build, and the other an optimized debug build.

| Command | 0.7 | Now |
|---|---|---|
| `grant` of 20,000 frames, on the publisher | 104 ms | 101 ms |
| The same on another owner | 103 ms | 164 ms |
| `grant` of 300 sequences, on the publisher | 48 ms | 37 ms |
| The same on another owner | 163 ms | 122 ms |
| `delegate --reads` of 300 sequences | 25 ms | 16 ms |
| `ls` of 20,000 frames | 52 ms | 63 ms |
