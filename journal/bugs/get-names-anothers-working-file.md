# `get` named the unfinished file of another `get`, and exited 0

Area: get. State: fixed.

## Found by

Trying the question whether deleting a download's working files can mix its bytes.

## How it showed

The working files were deleted while a `get` wrote them, and a second `get` ran out of units in the same file. The first gave that unfinished file its name, and exited 0.

## Cause

A download writes through its descriptor, and renamed by name. The second had made a new file under the same working name. Versions cannot mix there, as the name depends on the version or the hash.

## Fix

The one function that names a file first checks that the working name is still its open file. If not, it fails as when the file is only gone. A download that gives up deletes only its own working file.

The cost is two `stat` calls a file. A deletion and another download's creation that both fall between the check and the rename are not seen.

## Test

`copies::trouble::a_get_whose_working_file_was_deleted_does_not_name_that_of_another` in `tests/cli`.
