# A transaction on an object of its own cancels a write by URL

Area: python. State: fixed.

## Found by

An independent tester of the late fixes.

## How it showed

A transaction runs on an object made with `skip_instance_cache=True`, and the same thread writes an unrelated file by URL. The transaction fails, and that closed file is deleted with a warning.

docs/python.md advises that option to keep transactions apart. It also says that a thread gets the object on which it has a transaction open, so this may be meant. In release 0.6 too: no, the file is delivered.

## Cause

`CachedByCaller.__call__` picks any object with equal arguments on which the caller has a transaction, even one that skipped the cache.

## Fix

That class was deleted. With it went the sharing between objects that differ only in a write's keywords, where one's rollback deleted the other's file. See [the rule](../whose-transaction-it-is.md).

## Test

The rows `an_object_of_its_own` and `an_object_with_a_keyword` in `python/tests/test_transactions.py`.
