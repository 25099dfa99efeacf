//! Folders and entries: JSON for programs, and a page for browsers.

use std::fmt::{Display, Write};

use axum::Json;
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, header};
use axum::response::{Html, IntoResponse, Redirect, Response};
use countdown_client::{BlockReader, Described, Entry, Kind, Listed};
use countdown_model::{Refusal, SharePath, escape};
use html_escape::encode_safe;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;

use crate::tools::is_rclone;

const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'_');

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
    refuse_folder_as_file(request, path)?;
    if !wants_a_page && !is_rclone(&request.headers) {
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

/// Fails if rclone has taken the folder `path` for a file, as it does a symbolic link to one. It
/// would save the listing under that name, and succeed.
pub fn refuse_folder_as_file(request: &Parts, path: &SharePath) -> Result<(), Refusal> {
    let Parts { headers, method, uri, .. } = request;
    if is_rclone(headers) && method == Method::GET && !uri.path().ends_with('/') {
        return Err(Refusal::BadInput(format!("`{path}` is a folder; end its URL with a slash")));
    }
    Ok(())
}

impl<'a> Row<'a> {
    fn new(name: &'a str, kind: &'a Kind) -> Self {
        let mut described = Described::new(name, kind);
        described.size.get_or_insert(0);
        Self { described, entries: None, path: None, outside: false }
    }
}

/// A name as one part of a URL.
pub fn encode_name(name: &str) -> impl Display {
    utf8_percent_encode(name, RESERVED)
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
