# A handle of several capabilities has no id

## The problem

A [joint handle](a-shares-name.md) carried the id of the part with the fewest reads left, and had that part's route, status, subscription and count. Only the request itself went to the right part. All other code that asked the handle for one of those got an answer that was true of one part. An independent tester of reading found thirteen bugs that way, or by like mistakes in the look-up of the name.

The rule is now: **reading by name gives what reading each path under its own capability would, at the same cost.**

## The handle

| Option | Verdict |
|---|---|
| Mend each caller | The next caller makes the same mistake, and nothing shows it |
| A second type with no `id` | The compiler would check it. But the mount, the gateway, the portal and `copies` take a `Capability`, and `fixed` and `newer` give one. Every signature in them would change, and so would users' programs. Not built |
| One cache for each part | Each is then trivially right. But the memory's bound would have to be divided, and a file could not pass from one part to the next. Not built |
| **One type, in which a joint handle holds no id, leaf or route** | Chosen. Asking for one panics, so a mistake stops the first test that meets it. The compiler does not check it |

- **A path's work is done by a part, whole**: `through_parts`. It goes on to the next part if one is used up, or only lies on the way. A path is absent only if no part was kept from answering. Which part was last used up only sets the order, so a top-up needs no notice.
- **A merged listing** does without a part that refuses only if that could have added no name. So a used-up grant that was granted again stops nothing, and one that was not still fails `ls` and `get` with 5.
- **Each part has its own status, stakes and outline.** The cache stops when any part does. The tasks that copied one part's end to the whole are gone. They also made a peer's doubt final.

## Plain grants that are used up

They were left out whenever another was live, so that a new grant would replace an old one. Now one is left out only if the others have all its paths, in its version or a later one. Otherwise the name is in doubt, as it was while both were live. `cat`, `ls` and `get --path` pass over one that has none of their paths.

The cost: `run`, `mount`, `gateway` and a whole `get` by name now exit with 2 beside a used-up plain grant of other paths, until that is revoked. Making it a part that always refuses would let them start, but needs joint handles over several versions.

A link that `cat` follows into such a grant's paths still looks broken.

## Python

A command looks a name up once. A Python program lives on, and its gateways are hidden.

| Option | Verdict |
|---|---|
| Raise the first denial, and then start afresh | The next call, or another thread's, finds the shot absent |
| Each gateway polls the device's grants | Three more queries a second from every idle program |
| **Compare each gateway with those before it, and ask only when an answer depends on the set of grants** | Chosen |

A gateway by name prints its paths and its pinned version. What an earlier one had and this one lacks is denied, until `close()`. A call that has begun under one pinned version raises `ReplacedError` under another. Before the package believes an absence outside its paths, a listing above them or a used-up count, it asks the gateway whether a later grant has more (`?later-paths`, `?later-units`). That asks the grantors at most once a second. If so a new gateway starts, and the old one stays if the new one cannot.
