//! The status and headers of a reply with a file, and which bytes its body needs. It reads none.

use std::ops::Range;
use std::sync::Arc;

use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Redirect, Response};
use bytes::Bytes;
use countdown_client::{Capability, FileEntry};
use countdown_host::Need;
use countdown_model::{Hash, Refusal, SharePath};
use headers::{ETag, HeaderMapExt, IfMatch, IfRange, LastModified};

use crate::parts::PartsRecord;
use crate::range::Wanted;
use crate::resuming::{History, Reader, Sent, may_have_changed};
use crate::versions::VERSION;
use crate::viewings::{self, Viewings};
use crate::webdav::range_refusal;
use crate::{precondition, refusal, tools};

type Fields = Vec<(header::HeaderName, String)>;

/// One GET or HEAD of a file.
pub struct FileRequest<'a> {
    /// As it was asked for, with any links on the way.
    pub path: &'a SharePath,
    /// The only content that will do.
    pub hash: Option<Hash>,
    pub request: &'a Parts,
    /// The URL's path from its secret on.
    pub target: &'a str,
    pub wanted: Option<Wanted>,
    /// Whether the capability follows its share.
    pub follows: bool,
    /// Whether the same URL may give other bytes at the next request.
    pub moves: bool,
    pub parts: &'a Arc<PartsRecord>,
    pub viewings: &'a Viewings,
}

/// How to answer it.
pub enum Head {
    /// With none of the file, as a precondition or the range has failed.
    Alone(Response),
    /// With a body of these pieces.
    Before(Response<()>, Vec<Piece>),
}

/// One stretch of a body.
pub enum Piece {
    Ready(Bytes),
    File(Range<u64>),
}

impl Piece {
    /// The length of a body.
    pub fn length<'a>(pieces: impl IntoIterator<Item = &'a Self>) -> u64 {
        let lengths = pieces.into_iter().map(|piece| match piece {
            Self::Ready(bytes) => bytes.len() as u64,
            Self::File(range) => range.end - range.start,
        });
        lengths.fold(0, u64::saturating_add)
    }
}

impl FileRequest<'_> {
    /// Whether the reader means to take all that it asks for. A player asks for all from some byte
    /// on, and hangs up when it has enough.
    pub fn is_firm(&self) -> bool {
        self.wanted.as_ref().and_then(Wanted::span).is_none_or(|span| span.end < u64::MAX)
    }

    /// Whether the reader is sent on to another URL. A player sends no validator when it seeks, but
    /// it stays at the URL that it was sent to, which names the file's hash. A playlist may grow, so
    /// its URL names a [viewing](Viewings) instead.
    pub fn is_redirected(&self) -> bool {
        let has_arrived = self.is_playlist() && viewings::number_in(self.target).is_some();
        self.moves && !has_arrived && tools::is_player(&self.request.headers)
    }

    fn is_playlist(&self) -> bool {
        let suffix = self.path.name().rsplit_once('.').map_or("", |it| it.1);
        ["m3u", "m3u8", "mpd"].iter().any(|it| it.eq_ignore_ascii_case(suffix))
    }

    /// The content that the reader goes on in, if it is known to have no part of any other.
    fn content_of_its_viewing(&self, newest: Hash) -> Option<Hash> {
        let number = viewings::number_in(self.target).filter(|_| self.is_redirected())?;
        let starts_over = self.wanted.as_ref().is_none_or(|it| it.span() == Some(0..u64::MAX));
        self.viewings.content(number, self.path, newest, starts_over)
    }

    /// The answer, given that the path holds `entry`.
    pub async fn head(&self, capability: &Capability, entry: FileEntry) -> Result<Head, Refusal> {
        let headers = &self.request.headers;
        let tag = format!("\"{}\"", entry.hash);
        let etag: ETag = tag.parse().expect("hex digits in quotes are an entity tag");
        let common = [(header::ETAG, tag), (header::ACCEPT_RANGES, "bytes".into())];
        let viewed = self.content_of_its_viewing(entry.hash);
        let need = match self.reader(entry, false) {
            Reader::Peeks | Reader::Seeks | Reader::Resumes if viewed.is_none() => Need::Required,
            _ => Need::Optional,
        };
        let history = match self.may_keep_a_part() {
            true => self.parts.history(capability.terms().await?.share, self.path, need).await,
            false => History::default(),
        };
        let mut sent = Sent::of(entry);
        if self.moves {
            sent = history.dated_after_others(sent);
        }
        let unchanged = sent.time();
        let since = precondition::unmodified_since(headers);
        let has_changed = since.is_some() && since < unchanged;
        let failed = has_changed.then_some(StatusCode::PRECONDITION_FAILED);
        if let Some(status) = failed.or_else(|| precondition::failed(headers, Some(&etag))) {
            return Ok(Head::Alone((status, common).into_response()));
        }
        if self.may_keep_a_part() {
            // Any later date may be that of a download, and a change can arrive long after its time.
            let reader = self.reader(entry, since == unchanged && history.is_named_by_date(sent));
            let is_unaccounted = viewed.is_none() && history.lacks_part_of(reader);
            let may_join = viewed.is_none() && history.may_join(reader, sent.content);
            if may_join
                || (self.follows && is_unaccounted)
                || (viewed.is_none() && self.stops_at_an_old_size(&history, reader, sent))
                || !self
                    .record(capability, Sent { part: reader.part(), ..sent }, is_unaccounted)
                    .await?
            {
                let refusal = may_have_changed(self.path, entry.hash);
                return range_refusal(self.request, &refusal).map(Head::Alone).ok_or(refusal);
            }
        }
        if self.is_redirected() {
            return Ok(Head::Alone(self.redirect(viewed.unwrap_or(entry.hash))));
        }
        // An empty file has no range to satisfy, yet players ask for `0-` of everything.
        let wanted =
            self.wanted.as_ref().filter(|_| entry.size > 0 && range_applies(headers, &etag));
        let ranges = wanted.map(|wanted| wanted.within(entry.size));
        let Some((fields, pieces)) = lay_out(self.path, entry, ranges.as_deref()) else {
            return Ok(Head::Alone((common, unsatisfiable(entry)).into_response()));
        };
        let status = if ranges.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
        let length = [(header::CONTENT_LENGTH, Piece::length(&pieces))];
        let mut head = (status, common, AppendHeaders(fields), length, ()).into_response();
        if let Some(modified) = sent.last_modified(entry) {
            head.headers_mut().typed_insert(LastModified::from(modified));
        }
        Ok(Head::Before(head.map(drop), pieces))
    }

    /// Whether the reader may come back, at this URL or another, to add to this reply.
    fn may_keep_a_part(&self) -> bool {
        let Parts { headers, method, .. } = self.request;
        let stays_at_this_url = method == Method::HEAD || tools::is_player(headers);
        !tools::always_names_the_bytes(headers) && (self.moves || !stays_at_this_url)
    }

    fn reader(&self, entry: FileEntry, names_the_date: bool) -> Reader {
        let Parts { headers, method, .. } = self.request;
        let has_validator = names_the_date
            || headers.typed_get::<IfMatch>().is_some()
            || headers.contains_key(header::IF_RANGE)
            || headers.contains_key(VERSION);
        // A browser's validator names what its cache holds, which its player may not.
        let names_the_bytes =
            self.hash.is_some() || (has_validator && !tools::is_browsers_player(headers));
        match &self.wanted {
            _ if method == Method::HEAD => Reader::Looks,
            Some(wanted) if !names_the_bytes => wanted.reader(entry.size),
            _ => Reader::Begins,
        }
    }

    /// Whether the reader may have taken the file's size from a listing or a HEAD of other bytes.
    fn stops_at_an_old_size(&self, history: &History, reader: Reader, sent: Sent) -> bool {
        let mut ranges = self.wanted.iter().flat_map(|it| it.within(u64::MAX));
        self.moves
            && reader != Reader::Begins
            && ranges.any(|range| {
                let goes_to_the_end = range.end == sent.size || range.end == u64::MAX;
                let ends_in_it =
                    |size| size != sent.size && range.start < size && size <= range.end;
                !goes_to_the_end && history.told_sizes().any(ends_in_it)
            })
    }

    /// False if the disk refuses the row, and the reader's own part `is_unaccounted` for.
    async fn record(
        &self,
        capability: &Capability,
        sent: Sent,
        is_unaccounted: bool,
    ) -> Result<bool, Refusal> {
        let share = capability.terms().await?.share;
        let need = if is_unaccounted { Need::Required } else { Need::Optional };
        if let Err(error) = self.parts.write(share, [(self.path, sent)], need).await {
            tracing::warn!("a download of `{}` cannot be recorded on the disk: {error}", self.path);
            // An earlier process may have failed to record the reader's part in the same way.
            if is_unaccounted {
                return Ok(false);
            }
            self.parts.remember(share, self.path, sent);
            self.parts.catch_up_later();
        }
        Ok(true)
    }

    /// The address is relative, so it holds behind a proxy.
    fn redirect(&self, hash: Hash) -> Response {
        let name = self.request.uri.path().rsplit('/').next().unwrap_or_default();
        // ffmpeg forgets a redirect that says `no-store` at each seek. A browser keeps any other for good.
        let is_browser = tools::is_browsers_player(&self.request.headers);
        let keep = [(header::CACHE_CONTROL, if is_browser { "no-store" } else { "private" })];
        let address = match self.is_playlist() {
            true => self.viewings.begin(self.target),
            false => format!("./{name}?hash={hash}"),
        };
        (keep, Redirect::permanent(&address)).into_response()
    }
}

fn range_applies(headers: &HeaderMap, etag: &ETag) -> bool {
    !headers.contains_key(header::IF_RANGE)
        || headers.typed_get::<IfRange>().is_some_and(|tag| !tag.is_modified(Some(etag), None))
}

/// The header fields and the body for `ranges`. `None` if there are ranges but none is satisfiable.
fn lay_out(
    path: &SharePath,
    entry: FileEntry,
    ranges: Option<&[Range<u64>]>,
) -> Option<(Fields, Vec<Piece>)> {
    let media = mime_guess::from_path(path.name()).first_or_octet_stream().to_string();
    let extent =
        |range: &Range<u64>| format!("bytes {}-{}/{}", range.start, range.end - 1, entry.size);
    Some(match ranges {
        None => (vec![(header::CONTENT_TYPE, media)], vec![Piece::File(0..entry.size)]),
        Some([]) => return None,
        Some([range]) => (
            vec![(header::CONTENT_TYPE, media), (header::CONTENT_RANGE, extent(range))],
            vec![Piece::File(range.clone())],
        ),
        Some(ranges) => {
            // No file holds its own hash.
            let boundary = entry.hash;
            let mut pieces = Vec::new();
            for range in ranges {
                let fields = format!("Content-Type: {media}\r\nContent-Range: {}", extent(range));
                pieces.push(Piece::Ready(format!("--{boundary}\r\n{fields}\r\n\r\n").into()));
                pieces.extend([Piece::File(range.clone()), Piece::Ready("\r\n".into())]);
            }
            pieces.push(Piece::Ready(format!("--{boundary}--\r\n").into()));
            let media = format!("multipart/byteranges; boundary={boundary}");
            (vec![(header::CONTENT_TYPE, media)], pieces)
        }
    })
}

fn unsatisfiable(FileEntry { size, .. }: FileEntry) -> Response {
    let why = format!("the Range header is malformed or names none of the file's {size} bytes");
    let extent = [(header::CONTENT_RANGE, format!("bytes */{size}"))];
    (StatusCode::RANGE_NOT_SATISFIABLE, extent, refusal::reply(Refusal::BadInput(why)))
        .into_response()
}
