# A browser hides part of a folder from the upload page

Area: people. State: open.

## Found by

[A trial of uploads](../trying-upgrades-and-uploads.md), in Chromium.

## How it showed

A dropped folder arrives without its symbolic links. One that is picked with "Choose a folder" also lacks its empty folders and its names that are not UTF-8. The page said "Delivered 1 file", and nothing else.

## Cause

Chromium does not show them to the page.

## Earlier attempts

A folder with a file, a link, an empty folder and a name in Latin-1 was dropped on a probe. `webkitGetAsEntry` and the newer `getAsFileSystemHandle` listed the same three entries: the file, the empty folder, and one with an empty name. Neither had the link. The folder's own size was 4,096, so that shows nothing either.

`showDirectoryPicker` gives such handles, and so might bring a picked folder's empty folders. It was not built: it cannot show links, and the tests' driver cannot use its dialogue.

## Why it has no fix

A folder with a link and one without look the same to a page. So after any upload of a folder, the page now says that it may not be all, names what a browser hides, and advises an archive. That is a warning, and no fix.

## Test

`portal::uploads::what_a_folder_holds_is_delivered_or_named` is expected to fail. It first checks the page's words.
