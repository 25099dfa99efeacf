# `submit` can never put a file where a folder was

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist replaces a folder by a file of the same name. `submit --delete` exits with 2, also after she has submitted the deletion by itself.

## Cause

No delivery deletes a folder. So a renamed or deleted folder also stays in the share, empty, and returns to her copy at the next `get`.

## Fix

A delivery can delete a link, and a folder that it empties. The folder's hidden files move up. See [the design](../folders-in-a-delivery.md).

## Test

`editing::kinds::a_file_and_a_folder_take_each_others_names_in_one_version`.
