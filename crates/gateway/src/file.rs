//! GET and HEAD of a path, with ranges and preconditions.

use std::ops::Range;
use std::time::SystemTime;

use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use countdown_client::{BlockReader, FileEntry, Kind};
use countdown_model::{Refusal, SharePath};
use headers::{ETag, HeaderMapExt, IfRange, LastModified};
use tokio::sync::OwnedSemaphorePermit;

use crate::body::{Piece, Pieces};
use crate::frames::Frame;
use crate::range::Wanted;
use crate::{Shared, body, frames, listing, precondition, refusal};

type Fields = Vec<(header::HeaderName, String)>;

/// Sends the file or folder that `path` leads to.
pub async fn reply(
    Shared { blocks, probes, .. }: &Shared,
    path: SharePath,
    request: &Parts,
    permit: OwnedSemaphorePermit,
) -> Result<Response, Refusal> {
    let headers = &request.headers;
    let range = headers.get(header::RANGE).filter(|_| request.method == Method::GET);
    let wanted = range.and_then(|range| Wanted::parse(range.as_bytes()));
    let frame = Frame::asked_for(&path, headers);
    let (is_frame, first_byte) = (frame.is_some(), first_byte(request, wanted.as_ref()));
    let find = |path: SharePath| async move {
        let kind = if is_frame {
            probes.look_up(blocks, &path).await?
        } else {
            look_up(blocks, &path, first_byte).await?
        };
        if let Kind::Link(_) = kind { Err(Refusal::IsLink(path)) } else { Ok((path, kind)) }
    };
    let asked_for = path;
    let (path, kind) = match blocks.capability().following(&asked_for, find).await {
        Err(refusal) if is_frame && frames::may_pass(&refusal) => {
            return Ok(body::broken(asked_for, refusal).into_response());
        }
        found => found?,
    };
    let frame = frame.map(|_| Frame { previous: path.frame_after(-1) });
    let Kind::File(entry) = kind else {
        return Ok(precondition::untagged(headers, listing::folder(blocks, &path, request).await?));
    };

    let tag = format!("\"{}\"", entry.hash);
    let etag: ETag = tag.parse().expect("hex digits in quotes are an entity tag");
    let common = [(header::ETAG, tag), (header::ACCEPT_RANGES, "bytes".into())];
    if let Some(status) = precondition::failed(headers, Some(&etag)) {
        return Ok((status, common).into_response());
    }
    // An empty file has no range to satisfy, yet players ask for `0-` of everything.
    let wanted = wanted.filter(|_| entry.size > 0 && range_applies(headers, &etag));
    let ranges = wanted.map(|wanted| wanted.within(entry.size));
    let Some((fields, pieces)) = lay_out(&asked_for, entry, ranges.as_deref()) else {
        return Ok((common, unsatisfiable(entry)).into_response());
    };

    let mut pieces = Pieces::new(blocks.file(path, entry), pieces, permit);
    match frame {
        _ if request.method == Method::HEAD => {}
        None => pieces.prime().await?,
        // Probes read nothing, so a frame that follows one that was read is really wanted.
        Some(Frame { previous: Some(previous) }) if blocks.has(&previous, 0) => {}
        Some(_) => pieces.delay_start(),
    }
    let status = if ranges.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    let length = [(header::CONTENT_LENGTH, pieces.length())];
    // The server sends no body after HEAD, and so never fetches it.
    let mut response =
        (status, common, AppendHeaders(fields), length, pieces.into_body()).into_response();
    // An HTTP date starts in 1970.
    if let Some(modified) = entry.attributes.modified.filter(|modified| modified.0 >= 0) {
        response.headers_mut().typed_insert(LastModified::from(SystemTime::from(modified)));
    }
    Ok(response)
}

/// Where the body will start, if there is sure to be one and its place is known.
fn first_byte(request: &Parts, wanted: Option<&Wanted>) -> Option<u64> {
    let conditions = [header::IF_MATCH, header::IF_NONE_MATCH, header::IF_RANGE];
    let conditional = conditions.iter().any(|name| request.headers.contains_key(name));
    let sure = request.method == Method::GET && !conditional;
    wanted.map_or(Some(0), Wanted::start).filter(|_| sure)
}

/// The first block proves the file's entry too, which saves the unit for a stat.
async fn look_up(
    blocks: &BlockReader,
    path: &SharePath,
    first_byte: Option<u64>,
) -> Result<Kind, Refusal> {
    blocks.check()?;
    if let Some(offset) = first_byte {
        match blocks.open_at(path, offset).await {
            // A folder, or a range past the end.
            Err(Refusal::IsFolder(..) | Refusal::BadInput(_)) => {}
            opened => return Ok(Kind::File(opened?.entry())),
        }
    }
    blocks.capability().stat(path).await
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
