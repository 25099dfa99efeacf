# Layers in the grantor, and testing code apart

## The grantor's cycle

A test, since moved to `testing/layers` and [run on every crate](splitting-the-ledger.md), builds the graph of files: an edge for each path that a file names, and for each call of a
method that another file adds to a shared type. Without the second kind, `impl Replica` in ten files would hide a cycle.
It sees only methods whose names have several words, so it can miss an edge.

| | Files | Largest cycle |
|---|---|---|
| The last release | 32 | 25 |
| Before this change | 35 | 23 |
| After | 41 | None |

The cycle had one cause, five times over: a file held both a thing that many use, and the code that uses the many.

| File | Kept | Moved to |
|---|---|---|
| `node.rs` | The shared state | `lifecycle.rs`, `connections.rs` |
| `replica.rs` | The shared state | `tasks.rs` |
| `digest/mod.rs` | The digests | `digest/check.rs` |
| `calls.rs` | Answering calls | `access.rs` (who may ask) |
| `lib.rs` | `Grantor` | `config.rs` |

No trait, callback or new crate was needed.

## Crates

- **The lab's program** was a second binary of the root package, so the command's package depended on the lab. It is now
  in the lab's package. `cargo build` still builds both, but `cargo install` takes one package at a time. An optional
  dependency that is on by default would have kept one install command, and the dependency too.
- **Test doubles** are behind the feature `test-doubles`. A crate of their own was the first plan. But `MemorySource` uses five
  private modules of `content`, and `SimDrive` knows the store's file names, so those would have become public.
  `tests/dependencies.rs` checks that the command has neither the feature nor a testing crate.
- **`wire`** lost the helpers that have nothing to do with the network, which are now `host`. `storage` needed only those, and no
  longer depends on TLS. `Home` and `Group` stay in `wire`: the client's documented methods take them, so moving them would
  break programs for the sake of a tidier list.
- **`models`** is now `state-search`. `model` kept its name, since programs import it.
