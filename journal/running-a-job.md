# A job in one command

**Problem.** A safe task on a farm took three commands and a trap: `mount --pin`, the tool, and `unmount --check`. A script that forgot the last got a short clip and exit 0.
The check also failed jobs that were whole, as it counts the kernel's read-ahead, and it passed jobs that were granted too little.

## Telling read-ahead from a read

FUSE does not mark read-ahead. But the kernel never gives its failure to a program: it asks again for the page that the program needs. So a refused read counts if it is at most one page, is direct I/O, or starts in a range that was already refused.
The last is for a kernel that keeps pages in larger groups. The tests cover `read`, a seek to the end, `O_DIRECT` and a mapping with `MADV_RANDOM` on Linux 7.3, and a job that stops at the last byte that it paid for.

One case errs towards failing: read-ahead of a single page, as at the very end of a file, looks like a program's read. It has not been seen.

To switch read-ahead off would be exact, and would make every read a round trip of one page. That was not built.

## Other choices

| Choice | Instead of | Why |
|---|---|---|
| The mount runs inside `run` | A background `mount` | There is one process to kill, and a job's cgroup holds all of it. The mount's own unmounter covers SIGKILL |
| `--expect` is checked first | After the command | A missing texture should not cost a night's render. The version is pinned, so the answer cannot change |
| It lists each path's folder | A `stat` of each path | A `stat` costs a unit for each file, which `--passes 1` does not allow for. The listing is in every pass, and the mount reuses it |
| Each line is parsed alone | One scope of all lines | A scope drops `tex/missing` if it also has `tex` |
| A refusal outranks the command's own code | The command's code if it is not 0 | A scheduler should retry on 6 and ask for a top-up on 5, and the tool's 1 says neither |
| The command stays in the caller's process group | A group of its own | It keeps the terminal. SIGINT and SIGQUIT from the kernel are not passed on, as the command has them already |

Every other command closes its caller's descriptors to children and raises its limit on open files. `run` does neither before its command starts, since `make`'s job server and `<(...)` are descriptors.

There is no `--output` yet, as that needs counted writes.
