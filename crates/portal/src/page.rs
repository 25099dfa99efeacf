//! What a viewer sees: a folder's page, that for uploads, and refusals. The templates escape all text.

use askama::Template;
use axum::Json;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{Html, IntoResponse, Response};
use countdown_client::{BLOCK_BYTES, Entry, FolderPage, Kind, Modified};
use countdown_gateway::http::{decode_path, encode_name, refusal_reply, split_secret};
use countdown_model::delivery::PIECE_BYTES;
use countdown_model::query::CapView;
use countdown_model::{Outcome, Refusal, SharePath};
use percent_encoding::percent_decode_str;
use serde_json::json;

use crate::folder::{Folder, top};
use crate::room::{EarlierRows, Reservation};
use crate::words::{self, Words};
use crate::{media, order};

/// A page has this many folders, and then this many files. A phone lays them out at once.
const ROWS_PER_PAGE: usize = 2_000;
/// The rows before a page may grow by one in this many between two sorts, so that a late page needs few.
const SURPLUS: usize = 4;

/// The folders or the files of a listing.
#[derive(Default)]
struct Tally {
    count: usize,
    bytes: Option<u64>,
    /// The first in [order], up to the end of the page, and some that have yet to be dropped.
    kept: Vec<Entry>,
}

#[derive(Template)]
#[template(path = "upload.html")]
struct UploadHtml<'a> {
    nonce: &'a str,
    home: String,
    share: &'a str,
    label: String,
    amount_left: String,
    piece_bytes: u64,
    list_bytes: usize,
}

#[derive(Template)]
#[template(path = "folder.html")]
struct FolderHtml<'a> {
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
    amount_left: String,
    /// That of the listing, if the link follows its share.
    version: Option<u64>,
    run: &'a str,
    has_files: bool,
    rows: Vec<Row>,
    previous: Option<usize>,
    next: Option<usize>,
    pages: Vec<PageLink>,
}

/// One of the numbers below a long list.
struct PageLink {
    number: usize,
    first_row: usize,
    is_current: bool,
    follows_a_gap: bool,
}

struct Row {
    name: String,
    href: String,
    /// `folder`, `file`, `link`, or the element that shows it.
    kind: &'static str,
    size: String,
    date: String,
    hash: String,
    /// What a download costs.
    reads: u64,
    exceeds_count: bool,
}

#[derive(Template)]
#[template(path = "refusal.html")]
struct RefusalPage<'a> {
    nonce: &'a str,
    words: Words,
    /// Leads to the link's own URL, if that may be of use.
    home: Option<String>,
}

/// The page for the request's path `target`, from row `first` on. `listed` is the listing's start.
pub async fn folder(
    folder: &Folder,
    mut listed: FolderPage,
    room: Reservation,
    (target, first): (&str, usize),
    run: &str,
) -> Result<Response, Refusal> {
    let [mut folders, mut files] = [Tally::default(), Tally::default()];
    // A later page is sorted out from among all the rows before it.
    let mut earlier = EarlierRows::default();
    loop {
        let mut earlier_bytes = 0;
        for entry in listed.entries {
            let is_folder = matches!(entry.kind, Kind::Folder(_));
            let tally = if is_folder { &mut folders } else { &mut files };
            if tally.count < first.saturating_add(first / SURPLUS) {
                earlier_bytes += size_of::<Entry>() + size_of::<Vec<u8>>() + 2 * entry.name.len();
            }
            tally.add(entry, first);
        }
        folder.link.room.for_rows(&mut earlier, earlier_bytes).await?;
        let Some(cursor) = listed.next else { break };
        listed = folder.next_page(&cursor).await?;
    }
    [&mut folders, &mut files].into_iter().for_each(|it| it.cut(first));
    let (policy, text) =
        html(|nonce| render(folder, [&folders, &files], (target, first), run, nonce));
    Ok((policy, Html(room.hold(text)?)).into_response())
}

fn render(
    Folder { view, version, path, shown_as, .. }: &Folder,
    [folders, files]: [&Tally; 2],
    (target, first): (&str, usize),
    run: &str,
    nonce: &str,
) -> askama::Result<String> {
    let top = top(&view.terms.scope);
    let title = |folder: &SharePath| {
        words::shown(if folder.is_root() { view.share.as_str() } else { folder.name() })
    };
    let above = std::iter::successors(shown_as.parent(), SharePath::parent);
    let above = Vec::from_iter(above.take_while(|it| it.is_within(&top)));
    let (here, most_rows) = (address(target, shown_as), folders.count.max(files.count));
    let rows = folders.kept.iter().skip(first).chain(files.kept.iter().skip(first));
    FolderHtml {
        nonce,
        home: home_from(target),
        share: view.share.as_str(),
        label: words::shown(view.label.as_deref().unwrap_or_default()),
        title: title(path),
        above: above.iter().rev().map(|it| (title(it), address(target, it))).collect(),
        summary: summary(folders, files),
        amount_left: words::amount_left(view),
        version: version.version(),
        run,
        has_files: files.count > 0,
        rows: rows.map(|entry| Row::new(entry, &here, view)).collect(),
        here,
        previous: (first > 0).then(|| first.saturating_sub(ROWS_PER_PAGE)),
        next: first.checked_add(ROWS_PER_PAGE).filter(|next| *next < most_rows),
        pages: page_links(first, most_rows),
    }
    .render()
}

/// Those of the first page, the last, and the pages near the present one. None if there is only one.
fn page_links(first_row: usize, rows: usize) -> Vec<PageLink> {
    let (current, last) = (first_row / ROWS_PER_PAGE, rows.saturating_sub(1) / ROWS_PER_PAGE);
    let is_shown = |page: usize| page == 0 || page == last || page.abs_diff(current) <= 2;
    let link = |page: usize| PageLink {
        number: page + 1,
        first_row: page * ROWS_PER_PAGE,
        is_current: page == current,
        follows_a_gap: !is_shown(page.saturating_sub(1)),
    };
    (0..=last).filter(|page| last > 0 && is_shown(*page)).map(link).collect()
}

fn summary(folders: &Tally, files: &Tally) -> String {
    let counts = [(folders.count, "folder"), (files.count, "file")];
    let counts = counts.into_iter().filter(|(count, _)| *count > 0);
    let counts =
        counts.map(|(count, noun)| format!("{count} {noun}{}", if count == 1 { "" } else { "s" }));
    Vec::from_iter(counts.chain(files.bytes.map(words::size))).join(" · ")
}

impl Tally {
    fn add(&mut self, entry: Entry, first: usize) {
        if let Some(file) = entry.kind.file() {
            self.bytes = Some(self.bytes.unwrap_or(0).saturating_add(file.size));
        }
        self.count += 1;
        self.kept.push(entry);
        if self.kept.len() > first.saturating_add(first / SURPLUS + 2 * ROWS_PER_PAGE) {
            self.cut(first);
        }
    }

    /// Sorts, and drops all that lie beyond the page from row `first` on. Equal keys keep their order.
    fn cut(&mut self, first: usize) {
        self.kept.sort_by_cached_key(|entry| order::key(&entry.name));
        self.kept.truncate(first.saturating_add(ROWS_PER_PAGE));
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
        let reads = file.map_or(0, |it| it.size.div_ceil(BLOCK_BYTES));
        Self {
            name: words::shown(name),
            href: format!("{folder}{}{slash}", encode_name(name)),
            kind,
            size: file.map(|it| words::size(it.size)).unwrap_or_default(),
            date: modified.and_then(date).unwrap_or_default(),
            hash: file.map(|it| it.hash.to_string()).unwrap_or_default(),
            reads,
            exceeds_count: reads > view.reads_left,
        }
    }
}

/// The gateway's status and outcome, with a viewer's words in the form that `request` accepts.
pub fn refusal(refusal: Refusal, request: &Parts, target: &str) -> Response {
    let is_of_one_path = matches!(
        refusal.outcome(),
        Outcome::NotFound | Outcome::BadInput | Outcome::Replaced | Outcome::Corrupt
    );
    refusal_in(words::of(&refusal), refusal, request, is_of_one_path.then(|| home_from(target)))
}

/// The same in other `words`. The page offers the way `home`, if there is one.
pub fn refusal_in(
    words: Words,
    refusal: Refusal,
    request: &Parts,
    home: Option<String>,
) -> Response {
    let accept = request.headers.get(header::ACCEPT).map(HeaderValue::as_bytes).unwrap_or_default();
    let body = match accept {
        _ if accept.starts_with(b"text/html") => {
            let (policy, text) = html(|nonce| RefusalPage { nonce, words, home }.render());
            (policy, Html(text)).into_response()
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

/// The page of a link that takes uploads.
pub fn upload(view: &CapView, target: &str, list_bytes: usize) -> Response {
    let (policy, text) = html(|nonce| {
        let page = UploadHtml {
            nonce,
            home: home_from(target),
            share: view.share.as_str(),
            label: words::shown(view.label.as_deref().unwrap_or_default()),
            amount_left: words::amount_left(view),
            piece_bytes: PIECE_BYTES,
            list_bytes,
        };
        page.render()
    });
    (policy, Html(text)).into_response()
}

/// The script of the page's service worker.
pub fn worker() -> Response {
    let headers = [
        (header::CONTENT_TYPE, "text/javascript"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'; connect-src 'self'"),
    ];
    (headers, include_str!("../templates/worker.js")).into_response()
}

/// A page's policy, and its text.
///
/// Only the page's own style and script know the nonce, and they may reach only this portal.
fn html(
    render: impl FnOnce(&str) -> askama::Result<String>,
) -> ([(HeaderName, String); 1], String) {
    let nonce = format!("{:032x}", rand::random::<u128>());
    let policy = format!(
        "default-src 'none'; style-src 'nonce-{nonce}'; script-src 'nonce-{nonce}'; \
         img-src 'self' data:; media-src 'self'; connect-src 'self'; worker-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    );
    let page = render(&nonce).expect("a template of plain text cannot fail");
    ([(header::CONTENT_SECURITY_POLICY, policy)], page)
}

/// The link's own URL, relative to `target`. So a page works under any name that a proxy gives it.
fn home_from(target: &str) -> String {
    match split_secret(target) {
        (secret, "") if !target.ends_with('/') => format!("./{secret}/"),
        (_, path) => format!("./{}", "../".repeat(path.matches('/').count())),
    }
}

/// The URL of `folder`, relative to `target`. The names that both share keep the Unicode spelling of `target`.
pub fn address(target: &str, folder: &SharePath) -> String {
    let mut asked = split_secret(target).1.split('/');
    folder.parts().fold(home_from(target), |all, name| {
        let same = asked.next().filter(|it| decode_path(it).is_ok_and(|it| it.as_str() == name));
        let spelled = same.map(|it| percent_decode_str(it).decode_utf8_lossy());
        format!("{all}{}/", encode_name(spelled.as_deref().unwrap_or(name)))
    })
}

fn date(modified: Modified) -> Option<String> {
    Some(
        jiff::Timestamp::from_nanosecond(modified.0.into()).ok()?.strftime("%-d %b %Y").to_string(),
    )
}
