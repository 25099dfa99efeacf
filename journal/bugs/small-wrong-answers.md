# Four small wrong answers of Python and the gateway

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

1. A folder that was opened with a `cache_type` read as an empty file.
2. After a file was dated back, `If-Unmodified-Since` with the `Last-Modified` just sent gave 412.
3. A pickled file in a new gateway was told that no peer had kept bytes which a mirror served.
4. With 40 threads on 40 capabilities and slow peers, 8 got `UnavailableError`.

## Cause

1. That path looked only at the size.
2. The header had the file's time, and the check a later one that stays ahead of all other bytes sent.
3. The gateway asked no peer: it knows no version for a hash that it never sent.
4. The 33rd gateway stopped the oldest, in use or not.

## Fix

1. It checks the type.
2. Both use the later time.
3. The refusal gives that reason.
4. A gateway is held while a call waits for it, and a new one waits for room.

## Test

`test_a_folder_does_not_open_as_an_empty_file`, `test_a_file_whose_version_is_out_of_reach_raises_and_never_mixes` and `test_a_gateway_in_use_is_not_stopped_to_make_room` in `python/tests`, and `if_unmodified_since_fails_for_a_file_that_changed_even_if_it_was_dated_back` in `tests/cli/one_version.rs`.

## Tried and dropped

Holding a gateway for as long as a file has a reply open. An idle file would then keep the 33rd capability waiting for ever.
