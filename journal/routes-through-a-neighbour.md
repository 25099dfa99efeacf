# Routes through a neighbour

## The problem

On a farm 150 ms from its grantors, a new job's first read took 4.2 long round trips, though a mirror stood beside it. The target is 2.5. Three went on the routes: TCP, TLS and the question. The fourth was the mirror's refill.

## Options

| Option | Long round trips | Verdict |
|---|---|---|
| The grantor tells the mirror of the reader, as it does for on-demand mirrors | 3.5 | Too slow |
| The reader announces itself to a remembered mirror beside its dial | 3 | Too slow: the root must still come from a grantor |
| That, with the question in TLS's early data | 2 | It needs a session that outlives its process |
| That, with TLS tunnelled through the mirror's connection | 2 | More code than the last row, and slower |
| **The mirror asks, and the grantor signs the answer** | 1 if that mirror is the one that the reader picks, or else 2 | Built |

Only the last was built. The others' figures are counts.

## The rule

A process whose measured grantors are all at other sites notes a mirror that may be at its own. The next process asks that mirror for its first routes, and the grantors as well, and takes the first answer. So a wrong, dead or lying mirror costs nothing but a dial.

The signature covers the group, the reader's key, the capability, a nonce that the reader drew, and the grantor's position. The reader takes it only from a member of its roster that has applied what the reader has seen, as it would on its own connection. The grantor answers only a mirror of that share, which may ask for those routes anyway. A refusal is never passed on.

A tool that also asks for the capability's status before its first read, as `run` does, still waits for its own connection.

## Figures

`scripts/sites/run.py BINARY first_read` times `cat` of a small file at 150 ms, from the start of its process to its end. With the signed answer alone, a debug build on a busy machine took 4.4 round trips for the node's first job, and 2.53 for the slowest of five later ones. So the mirror now asks for a unit beside the routes. With that, a release build on idle cores took **1.27** for the slowest of five. The node's first job took 9.2 in that run, which was not traced. It starts just after the mirror is appointed.
