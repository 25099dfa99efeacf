# Three small wrong answers of the Python package

Area: python. State: fixed.

## Found by

An independent tester of the connectors, as leads.

## How it showed

`get` succeeded with a link to a path outside the capability, which led nowhere. A `TimeoutError` from the program's own alarm stopped the shared gateway and became `UnavailableError`. `modified` of the top folder said that the share keeps no times.

## Cause

Python cannot tell a hidden target from a missing one. A socket's timeout has the same class as the program's. The top folder's time comes only with its listing.

## Fix

The gateway marks such a link as `outside`, and `get` fails unless the destination has its target, as the command does. Only a timeout that the socket itself raises breaks the connection. `modified` lists the top folder.

## Test

`test_a_link_out_of_the_capability_fails_the_copy_unless_its_target_is_there`, `test_the_top_folder_has_its_time` and `test_http.py` in `python/tests`.
