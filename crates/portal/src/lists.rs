//! A whole folder for a program, fetched at the viewer's pace.

use axum::body::Body;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use countdown_client::{Entry, FileOrPage, FolderPage, Kind, PageCursor};
use countdown_gateway::http::encode_name;
use countdown_model::{Hash, Outcome, Refusal, SharePath};
use futures::{StreamExt, stream};

use crate::folder::Folder;
use crate::room::Reservation;

/// What a list says of each entry.
pub enum List {
    /// The files, as `b3sum --check` reads them.
    Checksums,
    /// Every entry's URL below the folder's own, `here`. rclone follows no link to a next page.
    Anchors { here: String },
}

/// A refusal of a later page breaks the connection before the reply's last chunk. HTTP/1.0 has no
/// chunks, so there the list is measured first, and its length shows such a break.
pub async fn reply(
    source: (List, Folder),
    FolderPage { entries, next }: FolderPage,
    room: Reservation,
    http: Version,
) -> Result<Response, Refusal> {
    let start = lines(&source, &entries).await?;
    drop(entries);
    let length = if http < Version::HTTP_11 {
        Some([(header::CONTENT_LENGTH, start.len() + length_from(&source, next.as_ref()).await?)])
    } else {
        None
    };
    let (media, attachment) = match source.0 {
        List::Checksums => (
            "text/plain; charset=utf-8",
            Some([(header::CONTENT_DISPOSITION, "attachment; filename=checksums.b3")]),
        ),
        List::Anchors { .. } => ("text/html; charset=utf-8", None),
    };
    let start = room.hold(start)?;
    let body = match next {
        None => Body::from(start),
        next => Body::from_stream(
            stream::iter([Ok(start)]).chain(stream::try_unfold((source, next), more)),
        ),
    };
    Ok(([(header::CONTENT_TYPE, media)], attachment, length, body).into_response())
}

async fn length_from(
    source @ (_, folder): &(List, Folder),
    cursor: Option<&PageCursor>,
) -> Result<usize, Refusal> {
    let Some(cursor) = cursor else { return Ok(0) };
    let (mut page, mut length) = (folder.next_page(cursor).await?, 0);
    loop {
        let FolderPage { entries, next } = page;
        length += lines(source, &entries).await?.len();
        drop(entries);
        let Some(cursor) = next else { return Ok(length) };
        page = folder.next_page(&cursor).await?;
    }
}

type Rest = ((List, Folder), Option<PageCursor>);

async fn more((source, next): Rest) -> Result<Option<(Bytes, Rest)>, Refusal> {
    let Some(cursor) = next else { return Ok(None) };
    let (_, folder) = &source;
    let room = folder.link.room.for_a_listing(&folder.view.terms.scope).await?;
    let page = folder.next_page(&cursor).await?;
    let text = room.hold(lines(&source, &page.entries).await?)?;
    Ok(Some((text, (source, page.next))))
}

async fn lines((list, folder): &(List, Folder), entries: &[Entry]) -> Result<String, Refusal> {
    match list {
        List::Checksums => checksums(folder, entries).await,
        List::Anchors { here } => Ok(entries.iter().map(|entry| anchor(here, entry)).collect()),
    }
}

fn anchor(here: &str, entry: &Entry) -> String {
    let slash = if entry.kind.is_folder() { "/" } else { "" };
    format!("<a href=\"{here}{}{slash}\"></a>\n", encode_name(entry.spelled()))
}

async fn checksums(folder: &Folder, entries: &[Entry]) -> Result<String, Refusal> {
    let mut text = String::new();
    for entry in entries {
        let Some(hash) = hash_of(folder, entry, entries).await? else { continue };
        let name = entry.spelled().replace('\\', "\\\\").replace('\n', "\\n").replace('\r', "\\r");
        let mark = if name == entry.spelled() { "" } else { "\\" };
        text += &format!("{mark}{hash}  {name}\n");
    }
    Ok(text)
}

/// That of the file which `entry` is or leads to, if any. A target that is not `beside` it costs a unit.
async fn hash_of(
    folder: &Folder,
    entry: &Entry,
    beside: &[Entry],
) -> Result<Option<Hash>, Refusal> {
    let Kind::Link(symlink) = &entry.kind else { return Ok(entry.kind.file().map(|it| it.hash)) };
    let Ok(target) = &symlink.resolved(&folder.path.join(&entry.name)?).parse::<SharePath>() else {
        return Ok(None);
    };
    if target.parent().as_ref() == Some(&folder.path)
        && let Ok(place) = beside.binary_search_by(|it| it.name.as_str().cmp(target.name()))
        && let Some(file) = beside[place].kind.file()
    {
        return Ok(Some(file.hash));
    }
    let reached = folder.link.through_renewals(|view| async move {
        folder.link.capability(&view).in_version_of(&folder.version).reach(target).await
    });
    match reached.await.map(|it| it.found) {
        Ok(FileOrPage::File(file)) => Ok(Some(file.hash)),
        Err(refusal) if !matches!(refusal.outcome(), Outcome::NotFound | Outcome::BadInput) => {
            Err(refusal)
        }
        _ => Ok(None),
    }
}
