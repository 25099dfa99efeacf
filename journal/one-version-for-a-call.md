# One version for each call in Python

## The problem

Under a following capability each request to the gateway got the newest version. An open file named its hash, but `glob`, `find`, `cat_ranges` and `get`
make many requests. Each had its own patch, or none: a recursive `get` listed its source twice, and `get_file` compared a hash afterwards.

## Options

| Option | Verdict |
|---|---|
| Compare before and after in every call | It doubles the listings, misses a change that is undone, and leaves a mixed copy behind when it raises |
| Name the version in each reply, and raise when it changes | Sound, but a long call never ends on a share that is published every few seconds |
| Start a gateway with `--pin` for each call | A process and an empty cache for every `glob` |
| **Name the version in each reply, and let a request send it back** | Chosen. The client library already has handles that stay in a version |

## The rule

A call's first request goes to the newest version, and may start over in a later one as any request does. Its reply says which, even if it is a 404, since absence is
a fact of one version. All further requests of that call send that number. The gateway keeps a handle for the last 64 versions that it answered from, with
empty caches so that old listings do not pile up. While a version is still the newest, the live handle serves it, so nothing is paid twice.

In Python a call runs on a shallow copy of the filesystem that holds the numbers. A context variable was the first idea. It does not reach the threads of `cat_ranges`,
it leaks out of the generator of `walk`, and it would hold a progress callback's own calls in the old version.

## What it costs

A call that outlives its version pays for that version's listings again, unless the home has them cached. Without a mirror the old bytes are gone once the owner overwrites
them, and the call raises `ReplacedError`.
