//! What a viewer sees: a folder's page, its checksums, and refusals. The templates escape all text.

use std::sync::Arc;

use askama::Template;
use axum::Json;
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use countdown_client::{BLOCK_BYTES, Capability, Entry, Kind, Listed, Modified};
use countdown_gateway::http::{encode_name, refusal_reply, split_secret};
use countdown_model::query::CapView;
use countdown_model::{Refusal, Scope, SharePath, escape};
use serde_json::json;

use crate::media;
use crate::words::{self, Words};

/// A phone lays out this many at once.
const ROWS_PER_PAGE: usize = 2_000;

/// A folder as a link shows it.
pub struct Folder<'a> {
    view: &'a CapView,
    path: SharePath,
    entries: Arc<[Entry]>,
}

#[derive(Template)]
#[template(path = "folder.html")]
struct FolderPage<'a> {
    nonce: &'a str,
    /// Leads from this page to the link's own URL.
    home: String,
    share: &'a str,
    label: String,
    title: String,
    /// The folders above, each with its address.
    above: Vec<(String, String)>,
    here: String,
    summary: String,
    allowance: String,
    follows: bool,
    rows: Vec<Row>,
    previous: Option<usize>,
    next: Option<usize>,
}

struct Row {
    name: String,
    href: String,
    /// `folder`, `file`, `link`, or the element that shows it.
    kind: &'static str,
    size: String,
    date: String,
    hash: String,
    exceeds_count: bool,
}

#[derive(Template)]
#[template(path = "refusal.html")]
struct RefusalPage<'a> {
    nonce: &'a str,
    words: Words,
}

impl<'a> Folder<'a> {
    /// A link's own URL shows the deepest folder that has all its paths, so that nobody pays for
    /// those on the way. A file is shown as if it were alone in its folder.
    pub async fn list(
        view: &'a CapView,
        capability: &Capability,
        asked: &SharePath,
    ) -> Result<Self, Refusal> {
        let path = if asked.is_root() { top(&view.terms.scope) } else { asked.clone() };
        // A page names real paths, so that a loop of symbolic links cannot trap `wget -r`.
        let (path, _) = capability.resolve(&path).await?;
        Ok(match capability.list(&path).await? {
            Listed::Folder { entries, .. } => Self { view, path, entries },
            file => {
                let (name, kind) = (path.name().into(), file.kind());
                let entries = Arc::new([Entry { name, spelling: None, kind, digest: None }]);
                Self { view, path: path.parent().unwrap_or_default(), entries }
            }
        })
    }

    /// The page for the request's path `target`, from row `first` on.
    pub fn page(&self, target: &str, first: usize) -> Response {
        let Self { view, path, entries } = self;
        let (home, top) = (home_from(target), top(&view.terms.scope));
        let address = |folder: &SharePath| {
            folder.parts().fold(home.clone(), |all, name| format!("{all}{}/", encode_name(name)))
        };
        let title = |folder: &SharePath| {
            escape(if folder.is_root() { view.share.as_str() } else { folder.name() }).into_owned()
        };
        let above = std::iter::successors(path.parent(), SharePath::parent);
        let above = Vec::from_iter(above.take_while(|it| it.is_within(&top)));
        let here = address(path);
        let folders_first =
            entries.iter().filter(is_folder).chain(entries.iter().filter(|it| !is_folder(it)));
        let rows = folders_first.skip(first).take(ROWS_PER_PAGE);
        html(|nonce| {
            FolderPage {
                nonce,
                home: home.clone(),
                share: view.share.as_str(),
                label: escape(view.label.as_deref().unwrap_or_default()).into(),
                title: title(path),
                above: above.iter().rev().map(|it| (title(it), address(it))).collect(),
                summary: self.summary(),
                allowance: words::allowance(view),
                follows: view.follows,
                rows: rows.map(|entry| Row::new(entry, &here, view)).collect(),
                here,
                previous: (first > 0).then(|| first.saturating_sub(ROWS_PER_PAGE)),
                next: first.checked_add(ROWS_PER_PAGE).filter(|next| *next < entries.len()),
            }
            .render()
        })
    }

    /// The folder's files, as `b3sum --check` reads them.
    pub fn checksums(&self) -> Response {
        let line = |entry: &Entry| {
            let name =
                entry.spelled().replace('\\', "\\\\").replace('\n', "\\n").replace('\r', "\\r");
            let mark = if name == entry.spelled() { "" } else { "\\" };
            Some(format!("{mark}{}  {name}\n", entry.kind.file()?.hash))
        };
        let save_as = [(header::CONTENT_DISPOSITION, "attachment; filename=checksums.b3")];
        (save_as, String::from_iter(self.entries.iter().filter_map(line))).into_response()
    }

    fn summary(&self) -> String {
        let folders = self.entries.iter().filter(is_folder).count();
        let counts = [(folders, "folder"), (self.entries.len() - folders, "file")];
        let counts = counts.into_iter().filter(|(count, _)| *count > 0);
        let counts = counts
            .map(|(count, noun)| format!("{count} {noun}{}", if count == 1 { "" } else { "s" }));
        let sizes = self.entries.iter().filter_map(|it| Some(it.kind.file()?.size));
        Vec::from_iter(counts.chain(sizes.reduce(u64::saturating_add).map(words::size))).join(" · ")
    }
}

impl Row {
    fn new(entry: &Entry, folder: &str, view: &CapView) -> Self {
        let (name, file) = (entry.spelled(), entry.kind.file());
        let (kind, slash, modified) = match entry.kind {
            Kind::Folder(modified) => ("folder", "/", modified),
            Kind::Link(_) => (media::element(name).unwrap_or("link"), "", None),
            _ => (
                media::element(name).unwrap_or("file"),
                "",
                file.and_then(|it| it.attributes.modified),
            ),
        };
        Self {
            name: escape(name).into(),
            href: format!("{folder}{}{slash}", encode_name(name)),
            kind,
            size: file.map(|it| words::size(it.size)).unwrap_or_default(),
            date: modified.and_then(date).unwrap_or_default(),
            hash: file.map(|it| it.hash.to_string()).unwrap_or_default(),
            exceeds_count: file.is_some_and(|it| it.size.div_ceil(BLOCK_BYTES) > view.reads_left),
        }
    }
}

/// The gateway's status and outcome, with a viewer's words in the form that `request` accepts.
pub fn refusal(refusal: Refusal, request: &Parts) -> Response {
    let words = words::of(&refusal);
    let accept = request.headers.get(header::ACCEPT).map(HeaderValue::as_bytes).unwrap_or_default();
    let body = match accept {
        _ if accept.starts_with(b"text/html") => {
            html(|nonce| RefusalPage { nonce, words }.render())
        }
        b"application/json" => Json(json!({"refusal": words})).into_response(),
        _ => format!("{}. {}\n", words.title, words.advice).into_response(),
    };
    let is_unknown = matches!(refusal, Refusal::UnknownCapability | Refusal::NotYours);
    let mut head = refusal_reply(refusal).into_parts().0;
    head.headers.remove(header::CONTENT_TYPE);
    (if is_unknown { StatusCode::NOT_FOUND } else { head.status }, head.headers, body)
        .into_response()
}

/// The script of the page's service worker.
pub fn worker() -> Response {
    let headers = [
        (header::CONTENT_TYPE, "text/javascript"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'; connect-src 'self'"),
    ];
    (headers, include_str!("../templates/worker.js")).into_response()
}

/// Only the page's own style and script know the nonce, and they may reach only this portal.
fn html(render: impl FnOnce(&str) -> askama::Result<String>) -> Response {
    let nonce = format!("{:032x}", rand::random::<u128>());
    let policy = format!(
        "default-src 'none'; style-src 'nonce-{nonce}'; script-src 'nonce-{nonce}'; \
         img-src 'self' data:; media-src 'self'; connect-src 'self'; worker-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    );
    let page = render(&nonce).expect("a template of plain text cannot fail");
    ([(header::CONTENT_SECURITY_POLICY, policy)], Html(page)).into_response()
}

/// The link's own URL, relative to `target`. So a page works under any name that a proxy gives it.
fn home_from(target: &str) -> String {
    match split_secret(target) {
        (secret, "") if !target.ends_with('/') => format!("./{secret}/"),
        (_, path) => format!("./{}", "../".repeat(path.matches('/').count())),
    }
}

/// The deepest path that all of `scope` lies within.
fn top(scope: &Scope) -> SharePath {
    let all = || scope.paths().iter().chain(scope.frames().iter().map(|it| &it.folder));
    let mut upward = std::iter::successors(all().next().cloned(), SharePath::parent);
    upward.find(|top| all().all(|path| path.is_within(top))).unwrap_or_default()
}

fn is_folder(entry: &&Entry) -> bool {
    matches!(entry.kind, Kind::Folder(_))
}

fn date(modified: Modified) -> Option<String> {
    Some(
        jiff::Timestamp::from_nanosecond(modified.0.into()).ok()?.strftime("%-d %b %Y").to_string(),
    )
}
