//! A whole folder for a program, fetched at the viewer's pace. A refusal of a later page breaks the
//! connection.

use std::sync::Arc;

use axum::body::Body;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use countdown_client::{Entry, FileEntry, FileOrPage, FolderPage, Kind, PageCursor};
use countdown_gateway::http::{Propfind, encode_name, none_if_broken};
use countdown_model::{Refusal, SharePath};
use futures::{StreamExt, TryStreamExt, stream};

use crate::downloads::Download;
use crate::folder::Folder;
use crate::room::Reservation;
use crate::wget;

/// The symbolic links of one list that are followed at a time.
const LOOK_UPS_AT_ONCE: usize = 4;

struct List {
    folder: Folder,
    form: Form,
}

enum Form {
    /// The files, as `b3sum --check` reads them.
    Checksums,
    Properties(Propfind),
    /// An anchor for each entry, below the folder's address.
    Anchors(String),
}

pub async fn checksums(
    folder: Folder,
    first: FolderPage,
    room: Reservation,
    http: Version,
    download: Option<Arc<Download>>,
) -> Result<Response, Refusal> {
    let headers = [
        (header::CONTENT_TYPE, "text/plain; charset=utf-8"),
        (header::CONTENT_DISPOSITION, "attachment; filename=checksums.b3"),
    ];
    let list = List { folder, form: Form::Checksums };
    Ok((headers, list.into_reply(first, room, http, download).await?).into_response())
}

/// One page for all of the folder at `address`. wget would fetch numbered pages minutes apart, from
/// several versions, and miss the rows that have moved between them.
pub async fn anchors(
    (folder, address): (Folder, String),
    first: FolderPage,
    room: Reservation,
    http: Version,
) -> Result<Response, Refusal> {
    let headers = [(header::CONTENT_TYPE, "text/html; charset=utf-8")];
    let list = List { folder, form: Form::Anchors(address) };
    Ok((headers, list.into_reply(first, room, http, None).await?).into_response())
}

/// The reply to a `PROPFIND` of depth 1.
pub async fn properties(
    asked: Propfind,
    folder: Folder,
    first: FolderPage,
    room: Reservation,
) -> Result<Response, Refusal> {
    let start = asked.start();
    let list = List { folder, form: Form::Properties(asked) };
    let (text, next) = list.text(first).await?;
    Ok(Propfind::reply(list.into_body(room.hold(start + &text)?, next, None)))
}

impl List {
    /// HTTP/1.0 has no chunks, so there the list is measured first, and its length shows a break.
    async fn into_reply(
        self,
        first: FolderPage,
        room: Reservation,
        http: Version,
        download: Option<Arc<Download>>,
    ) -> Result<Response, Refusal> {
        let (start, next) = self.text(first).await?;
        let length = if http < Version::HTTP_11 {
            Some([(header::CONTENT_LENGTH, start.len() + self.length_from(next.as_ref()).await?)])
        } else {
            None
        };
        Ok((length, self.into_body(room.hold(start)?, next, download)).into_response())
    }

    fn into_body(
        self,
        start: Bytes,
        next: Option<PageCursor>,
        download: Option<Arc<Download>>,
    ) -> Body {
        download.iter().for_each(|it| it.start());
        if next.is_none() {
            return start.into();
        }
        let rest = stream::try_unfold((self, next), |(list, next)| async move {
            let Some(cursor) = next else { return Ok(None) };
            let folder = &list.folder;
            let room = folder.link.room.for_a_listing(&folder.view.terms.scope).await?;
            let (text, next) = list.text(folder.next_page(&cursor).await?).await?;
            Ok::<_, Refusal>(Some((room.hold(text)?, (list, next))))
        });
        let rest = rest.inspect_err(move |refusal| download.iter().for_each(|it| it.fail(refusal)));
        Body::from_stream(stream::iter([Ok(start)]).chain(rest))
    }

    async fn length_from(&self, cursor: Option<&PageCursor>) -> Result<usize, Refusal> {
        let Some(cursor) = cursor else { return Ok(0) };
        let (mut page, mut length) = (self.folder.next_page(cursor).await?, 0);
        loop {
            let (text, next) = self.text(page).await?;
            length += text.len();
            let Some(cursor) = next else { return Ok(length) };
            page = self.folder.next_page(&cursor).await?;
        }
    }

    /// The text for a page, and where the listing goes on.
    async fn text(
        &self,
        FolderPage { entries, next }: FolderPage,
    ) -> Result<(String, Option<PageCursor>), Refusal> {
        let files = stream::iter(0..entries.len())
            .map(|place| file_of(&self.folder, &entries[place], &entries))
            .buffered(LOOK_UPS_AT_ONCE)
            .try_collect::<Vec<_>>();
        let text = match &self.form {
            Form::Checksums => entries.iter().zip(files.await?).filter_map(checksum).collect(),
            Form::Properties(asked) => {
                let end = if next.is_none() { Propfind::END } else { "" };
                asked.entries(&entries, &files.await?).await? + end
            }
            // With a base, the text does not grow with the folder's depth.
            Form::Anchors(address) => {
                let anchors = String::from_iter(entries.iter().map(anchor));
                format!("<base href=\"{address}\">\n{anchors}")
            }
        };
        Ok((text, next))
    }
}

fn anchor(entry: &Entry) -> String {
    // With a slash, wget asks even for a name that it drops, and so meets its refusal.
    let has_slash = matches!(entry.kind, Kind::Folder(_)) || wget::is_dropped(&entry.name);
    let slash = if has_slash { "/" } else { "" };
    format!("<a href=\"{}{slash}\"></a>\n", encode_name(entry.spelled()))
}

fn checksum((entry, file): (&Entry, Option<FileEntry>)) -> Option<String> {
    let name = entry.spelled().replace('\\', "\\\\").replace('\n', "\\n").replace('\r', "\\r");
    let mark = if name == entry.spelled() { "" } else { "\\" };
    Some(format!("{mark}{}  {name}\n", file?.hash))
}

/// The file that `entry` is or leads to, if any. A target that is not `beside` it costs a unit.
async fn file_of(
    folder: &Folder,
    entry: &Entry,
    beside: &[Entry],
) -> Result<Option<FileEntry>, Refusal> {
    let Kind::Link(symlink) = &entry.kind else { return Ok(entry.kind.file()) };
    let Ok(target) = &symlink.resolved(&folder.path.join(&entry.name)?).parse::<SharePath>() else {
        return Ok(None);
    };
    if target.parent().as_ref() == Some(&folder.path)
        && let Ok(place) = beside.binary_search_by(|it| it.name.as_str().cmp(target.name()))
        && !matches!(beside[place].kind, Kind::Link(_))
    {
        return Ok(beside[place].kind.file());
    }
    let reached = folder.link.through_renewals(|view| async move {
        folder.link.capability(&view).in_version_of(&folder.version).reach(target).await
    });
    match reached.await.map(|it| it.found) {
        Ok(FileOrPage::File(file)) => Ok(Some(file)),
        Ok(FileOrPage::Page(_)) => Ok(None),
        Err(refusal) => none_if_broken(refusal),
    }
}
