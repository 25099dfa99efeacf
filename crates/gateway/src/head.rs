//! The status and headers of a reply with a file, and which bytes its body needs. It reads none.

use std::ops::Range;

use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use bytes::Bytes;
use countdown_client::{Capability, FileEntry};
use countdown_model::{Hash, Refusal, SharePath};
use headers::{ETag, HeaderMapExt, IfMatch, IfRange, LastModified};

use crate::parts::PartsRecord;
use crate::range::Wanted;
use crate::resuming::{Reader, Sent};
use crate::versions::VERSION;
use crate::{precondition, refusal};

type Fields = Vec<(header::HeaderName, String)>;

/// One GET or HEAD of a file.
pub struct FileRequest<'a> {
    /// As it was asked for, with any links on the way.
    pub path: &'a SharePath,
    /// The only content that will do.
    pub hash: Option<Hash>,
    pub request: &'a Parts,
    pub wanted: Option<Wanted>,
    /// Only if the path may have held other bytes at an earlier request, perhaps to another server.
    pub sent: Option<&'a Sent>,
    pub parts: &'a PartsRecord,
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

    /// The answer, given that the path holds `entry`.
    pub async fn head(&self, capability: &Capability, entry: FileEntry) -> Result<Head, Refusal> {
        let headers = &self.request.headers;
        let tag = format!("\"{}\"", entry.hash);
        let etag: ETag = tag.parse().expect("hex digits in quotes are an entity tag");
        let common = [(header::ETAG, tag), (header::ACCEPT_RANGES, "bytes".into())];
        let others = self.sent.and_then(|sent| sent.others(self.path, entry.hash));
        let unchanged = precondition::unchanged_since(entry.attributes.modified, others);
        let since = precondition::unmodified_since(headers);
        let has_changed = since.is_some() && since < unchanged;
        let failed = has_changed.then_some(StatusCode::PRECONDITION_FAILED);
        if let Some(status) = failed.or_else(|| precondition::failed(headers, Some(&etag))) {
            return Ok(Head::Alone((status, common).into_response()));
        }
        if self.hash.is_none() {
            // Any later date may be that of a download, and a change can arrive long after its time.
            self.admit(capability, entry, since.is_some() && since == unchanged).await?;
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
        // An HTTP date starts in 1970.
        if entry.attributes.modified.is_some_and(|modified| modified.0 >= 0)
            && let Some(unchanged) = unchanged
        {
            head.headers_mut().typed_insert(LastModified::from(unchanged));
        }
        Ok(Head::Before(head.map(drop), pieces))
    }

    /// Refuses a reader that does not say which bytes it has, and may have a part of others.
    async fn admit(
        &self,
        capability: &Capability,
        entry: FileEntry,
        names_the_date: bool,
    ) -> Result<(), Refusal> {
        let Parts { headers, method, .. } = self.request;
        let names_the_bytes = names_the_date
            || headers.typed_get::<IfMatch>().is_some()
            || headers.contains_key(header::IF_RANGE)
            || headers.contains_key(VERSION);
        let reader = self.wanted.as_ref().filter(|_| !names_the_bytes).map(Wanted::reader);
        let plain = if method == Method::HEAD { Reader::Looks } else { Reader::Begins };
        let (reader, follows) = (reader.unwrap_or(plain), self.sent.is_some());
        self.parts.admit(capability, follows, (self.path, entry.hash), reader, headers).await?;
        self.sent.map_or(Ok(()), |sent| sent.admit(self.path, entry, reader))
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
