//! Folders and entries: JSON for programs, a page for browsers, and XML for rclone.

use std::fmt::Write;

use axum::Json;
use axum::http::request::Parts;
use axum::http::{HeaderValue, header};
use axum::response::{Html, IntoResponse, Redirect, Response};
use countdown_client::{BlockReader, Capability, Described, Entry, FileEntry, Kind, Listed};
use countdown_model::{Outcome, Refusal, SharePath, escape};
use html_escape::encode_safe;
use parking_lot::Mutex;
use serde::Serialize;

use crate::guard::encode_name;
use crate::routes::Route;
use crate::webdav::{self, Propfind};

#[derive(Serialize)]
struct Row<'a> {
    #[serde(flatten)]
    described: Described<'a>,
    #[serde(skip_serializing_if = "Option::is_none")]
    entries: Option<Vec<Row<'a>>>,
    /// Its path with no link on the way.
    #[serde(skip_serializing_if = "Option::is_none")]
    path: Option<&'a str>,
    /// It is a link to a path that the capability does not show.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    outside: bool,
}

/// What `path` leads to.
pub async fn stat(blocks: BlockReader, path: &SharePath) -> Result<Response, Refusal> {
    blocks.confirm().await?;
    let (real, kind) = blocks.capability().resolve(path).await?;
    Ok(Json(Row { path: Some(real.as_str()), ..Row::new(path.name(), &kind) }).into_response())
}

/// What `path` leads to, with a folder's entries.
pub async fn list(blocks: BlockReader, path: &SharePath) -> Result<Response, Refusal> {
    blocks.confirm().await?;
    let listed = blocks.capability().list_through_links(path).await?;
    let kind = listed.kind();
    let mut row = Row::new(path.name(), &kind);
    if let Listed::Folder { entries, .. } = &listed {
        let mut rows = Vec::from_iter(entries.iter().map(|it| Row::new(it.spelled(), &it.kind)));
        if entries.iter().any(|it| matches!(it.kind, Kind::Link(_))) {
            let (folder, _) = blocks.capability().resolve(path).await?;
            let scope = blocks.capability().terms().await?.scope;
            let listed_link =
                |path: &str| match blocks.capability().cached_kind(&path.parse().ok()?)? {
                    Ok(Kind::Link(link)) => Some(link.target().to_owned()),
                    _ => None,
                };
            for (row, entry) in rows.iter_mut().zip(entries.iter()) {
                if let Kind::Link(link) = &entry.kind {
                    let target = link.followed(&folder.join(&entry.name)?, listed_link);
                    let target = target.and_then(|target| target.parse().ok());
                    row.outside = target.is_some_and(|target| !scope.reveals(&target));
                }
            }
        }
        row.entries = Some(rows);
    }
    Ok(Json(row).into_response())
}

/// The reply to a plain request for a folder.
pub async fn folder(
    blocks: BlockReader,
    path: &SharePath,
    request: &Parts,
) -> Result<Response, Refusal> {
    let accept = request.headers.get(header::ACCEPT).map(HeaderValue::as_bytes);
    let wants_a_page = accept.is_some_and(|accept| accept.starts_with(b"text/html"));
    if let Some(refusal) = webdav::page_refusal(request) {
        return Ok(refusal);
    }
    if !wants_a_page {
        return list(blocks, path).await;
    }
    // The page's links are relative.
    if !request.uri.path().ends_with('/') {
        let folder = request.uri.path().trim_start_matches('/');
        return Ok(Redirect::temporary(&format!("/{folder}/")).into_response());
    }
    match blocks.capability().list(path).await? {
        Listed::Folder { entries, .. } => Ok(Html(page(path, &entries)).into_response()),
        Listed::File(_) | Listed::Link(_) => list(blocks, path).await,
    }
}

/// The reply to a `PROPFIND`.
pub async fn properties(blocks: BlockReader, asked: &Propfind) -> Result<Response, Refusal> {
    blocks.confirm().await?;
    let (capability, links) = (blocks.capability(), &Mutex::new(Vec::new()));
    let stat = |path: SharePath| async move {
        let found = match capability.stat(&path).await {
            Ok(Kind::Link(_)) => Err(Refusal::IsLink(path)),
            found => found.map(|kind| (path, kind)),
        };
        if let Err(Refusal::IsLink(link)) = &found {
            links.lock().push(link.clone());
        }
        found
    };
    let folder = match capability.following(asked.path(), stat).await {
        Ok((_, Kind::File(file))) => return Ok(asked.file_reply(file).await),
        Ok((folder, _)) => folder,
        Err(refusal) => return asked.broken_link_reply(refusal),
    };
    let mut text = asked.start();
    if asked.wants_entries() {
        let Listed::Folder { entries, .. } = capability.list(&folder).await? else {
            return Err(Refusal::Corrupt(folder));
        };
        if let Err(circle) = Route(&links.lock()).check(&folder, &entries) {
            return Ok(circle.into_response());
        }
        let mut files = Vec::new();
        for entry in entries.iter() {
            files.push(file_of(capability, &folder, entry).await?);
        }
        text += &asked.entries(&entries, &files).await?;
    }
    Ok(Propfind::reply(text + Propfind::END))
}

/// The file that `entry` of `folder` is or leads to, if any.
async fn file_of(
    capability: &Capability,
    folder: &SharePath,
    entry: &Entry,
) -> Result<Option<FileEntry>, Refusal> {
    let Kind::Link(_) = entry.kind else { return Ok(entry.kind.file()) };
    let found = capability.resolve(&folder.join(&entry.name)?).await;
    found.map(|(_, kind)| kind.file()).or_else(none_if_broken)
}

/// `None` if a symbolic link was refused as it leads to nothing that the capability shows.
pub fn none_if_broken<T>(refusal: Refusal) -> Result<Option<T>, Refusal> {
    match refusal.outcome() {
        Outcome::NotFound | Outcome::BadInput => Ok(None),
        _ => Err(refusal),
    }
}

impl<'a> Row<'a> {
    fn new(name: &'a str, kind: &'a Kind) -> Self {
        let mut described = Described::new(name, kind);
        described.size.get_or_insert(0);
        Self { described, entries: None, path: None, outside: false }
    }
}

fn page(path: &SharePath, entries: &[Entry]) -> String {
    let title = encode_safe(&path.to_string()).into_owned();
    let mut page = format!("<!doctype html><title>{title}</title><h1>{title}</h1><table>\n");
    for entry in entries {
        let name = entry.spelled();
        let (slash, size) = match &entry.kind {
            Kind::File(file) => ("", file.size.to_string()),
            Kind::Folder(_) => ("/", String::new()),
            Kind::Link(link) => ("", format!("&rarr; {}", encode_safe(&escape(link.target())))),
        };
        let (link, shown) = (encode_name(name), escape(name));
        let shown = encode_safe(&shown);
        writeln!(page, "<tr><td><a href=\"{link}{slash}\">{shown}{slash}</a><td>{size}").ok();
    }
    page + "</table>\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_cannot_break_out_of_the_page() {
        let name = "x:\"><b>\x1b\n";
        let page = page(
            &name.parse().unwrap(),
            &[Entry { name: name.into(), spelling: None, kind: Kind::Folder(None), digest: None }],
        );
        assert!(page.contains(r#""x%3A%22%3E%3Cb%3E%1B%0A/">x:&quot;&gt;&lt;b&gt;\u{1b}\n/</a>"#));
        assert!(!page.contains("<b>") && !page.contains('\x1b'));
    }
}
