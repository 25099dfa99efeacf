//! GET and HEAD of a path, with ranges and preconditions.

use std::ops::Range;
use std::sync::Arc;

use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Redirect, Response};
use countdown_client::{BlockReader, FileEntry, Kind};
use countdown_model::{Hash, Refusal, SharePath};
use headers::{ETag, HeaderMapExt, IfMatch, IfRange, LastModified};
use tokio::sync::OwnedSemaphorePermit;

use crate::body::{Piece, Pieces};
use crate::frames::Frame;
use crate::opened::Found;
use crate::parts::PartsRecord;
use crate::range::Wanted;
use crate::resuming::{Reader, Sent};
use crate::shared::Shared;
use crate::versions::{Choice, VERSION};
use crate::{body, frames, listing, precondition, refusal};

type Fields = Vec<(header::HeaderName, String)>;

/// One request for a path.
struct Asked<'a> {
    path: &'a SharePath,
    /// The only content that will do.
    hash: Option<Hash>,
    request: &'a Parts,
    wanted: Option<Wanted>,
    frame: &'a Frame,
    /// The frame before it was read. Probes read nothing, so this one is really wanted.
    reads_on: bool,
    /// Whether the path may hold other bytes at the next request.
    moves: bool,
    /// Only if it may have held others at an earlier one, perhaps to another gateway.
    sent: Option<&'a Sent>,
    parts: &'a PartsRecord,
}

/// Sends the file or folder that `path` leads to, all from one version.
pub async fn reply(
    shared: &Shared,
    choice: &Choice<'_>,
    path: SharePath,
    hash: Option<Hash>,
    request: &Parts,
    permit: OwnedSemaphorePermit,
) -> Result<Response, Refusal> {
    let frame = shared.players.admit(&path, request).await?;
    let reply = match reply_or_refusal(shared, choice, (&path, hash), request, &frame, permit).await
    {
        Err(refusal) if frame.hides(&refusal) => {
            shared.blocks.learn(&refusal);
            Ok(body::broken(path.clone(), refusal).into_response())
        }
        reply => reply,
    };
    shared.players.on_answer(&path, request, &frame, reply.as_ref().err()).await;
    reply
}

async fn reply_or_refusal(
    shared: &Shared,
    choice: &Choice<'_>,
    (path, hash): (&SharePath, Option<Hash>),
    request: &Parts,
    frame: &Frame,
    permit: OwnedSemaphorePermit,
) -> Result<Response, Refusal> {
    let range = request.headers.get(header::RANGE).filter(|_| request.method == Method::GET);
    let wanted = range.and_then(|range| Wanted::parse(range.as_bytes()));
    let capability = shared.blocks.capability();
    let follows = hash.is_none() && capability.follows().await?;
    let (moves, sent) =
        (follows && capability.version().is_none(), follows.then_some(&shared.sent));
    let (parts, permit) = (&shared.parts, &Arc::new(permit));
    let reads_on = frame.previous.as_ref().is_some_and(|previous| {
        shared.blocks.over(capability.fixed_now().into_owned()).has(previous, 0)
    });
    let asked = &Asked { path, hash, request, wanted, frame, reads_on, moves, sent, parts };
    if let Some(found) = hash.and_then(|hash| shared.opened.get(path, hash)) {
        shared.blocks.check()?;
        return send(found, asked, permit).await;
    }
    choice.answer(|blocks| find_and_send(shared, blocks, asked, permit)).await
}

async fn find_and_send(
    Shared { players, opened, .. }: &Shared,
    blocks: BlockReader,
    asked @ Asked { request, .. }: &Asked<'_>,
    permit: &Arc<OwnedSemaphorePermit>,
) -> Result<Response, Refusal> {
    let (reader, span) = (&blocks, &span(request, asked.wanted.as_ref()));
    let find = |path: SharePath| async move {
        let kind = if asked.frame.is_worth_listing {
            players.look_up(reader, &path).await?
        } else {
            look_up(reader, &path, span.clone()).await?
        };
        if let Kind::Link(_) = kind { Err(Refusal::IsLink(path)) } else { Ok((path, kind)) }
    };
    let found = blocks.capability().following(asked.path, find).await;
    let hash = found.as_ref().ok().and_then(|(_, kind)| Some(kind.file()?.hash));
    if asked.hash.is_some_and(|wanted| Some(wanted) != hash)
        && matches!(found, Ok(_) | Err(Refusal::NoSuchPath(_)))
    {
        let refusal = refusal::reply(Refusal::Mixed(format!(
            "`{}` has other bytes now, or none, and this gateway never sent those; open it again",
            asked.path
        )));
        return Ok((StatusCode::BAD_GATEWAY, refusal).into_response());
    }
    let (path, kind) = found?;
    let Kind::File(entry) = kind else {
        let folder = listing::folder(blocks, &path, request).await?;
        return Ok(precondition::untagged(&request.headers, folder));
    };
    let found = Found { blocks, path, entry };
    opened.keep(asked.path, &found);
    // ffmpeg sends no validator when it seeks. It does remember a redirect until it closes the file,
    // unless that says `no-store`.
    if asked.moves && frames::is_ffmpeg(&request.headers) {
        let here = request.uri.path().trim_start_matches('/');
        let there = Redirect::permanent(&format!("/{here}?hash={}", entry.hash));
        return Ok(([(header::CACHE_CONTROL, "private")], there).into_response());
    }
    send(found, asked, permit).await
}

async fn send(
    Found { blocks, path, entry }: Found,
    Asked { path: asked_for, hash, request, wanted, frame, reads_on, sent, parts, .. }: &Asked<'_>,
    permit: &Arc<OwnedSemaphorePermit>,
) -> Result<Response, Refusal> {
    let headers = &request.headers;
    let tag = format!("\"{}\"", entry.hash);
    let etag: ETag = tag.parse().expect("hex digits in quotes are an entity tag");
    let common = [(header::ETAG, tag), (header::ACCEPT_RANGES, "bytes".into())];
    let others = sent.and_then(|sent| sent.others(asked_for, entry.hash));
    let unchanged = precondition::unchanged_since(entry.attributes.modified, others);
    let since = precondition::unmodified_since(headers);
    let has_changed = since.is_some() && since < unchanged;
    let failed = has_changed.then_some(StatusCode::PRECONDITION_FAILED);
    if let Some(status) = failed.or_else(|| precondition::failed(headers, Some(&etag))) {
        return Ok((status, common).into_response());
    }
    if hash.is_none() {
        // Any later date may be that of a download, and a change can arrive long after its time.
        let names_the_bytes = (since.is_some() && since == unchanged)
            || headers.typed_get::<IfMatch>().is_some()
            || headers.contains_key(header::IF_RANGE)
            || headers.contains_key(VERSION);
        let reader = wanted.as_ref().filter(|_| !names_the_bytes).map(Wanted::reader);
        let plain = if request.method == Method::HEAD { Reader::Looks } else { Reader::Begins };
        let reader = reader.unwrap_or(plain);
        let (capability, follows) = (blocks.capability(), sent.is_some());
        parts.admit(capability, follows, (asked_for, entry.hash), reader, headers).await?;
        if let Some(sent) = sent {
            sent.admit(asked_for, entry, reader)?;
        }
    }
    // An empty file has no range to satisfy, yet players ask for `0-` of everything.
    let wanted = wanted.as_ref().filter(|_| entry.size > 0 && range_applies(headers, &etag));
    let ranges = wanted.map(|wanted| wanted.within(entry.size));
    let Some((fields, pieces)) = lay_out(asked_for, entry, ranges.as_deref()) else {
        return Ok((common, unsatisfiable(entry)).into_response());
    };

    // A player asks for all from some byte on, and hangs up when it has enough.
    let is_firm = wanted.and_then(Wanted::span).is_none_or(|span| span.end < u64::MAX);
    let mut pieces = Pieces::new(blocks.file(path, entry), pieces, is_firm, permit.clone());
    // ffmpeg would decode an image that is cut short.
    let is_image = frame.is_measured || (frames::is_ffmpeg(headers) && may_be_image(asked_for));
    if is_image && entry.size <= blocks.most_bytes() as u64 {
        pieces.send_all_or_nothing();
    }
    match frame.is_worth_listing {
        _ if request.method == Method::HEAD => {}
        false => pieces.prime().await?,
        true if *reads_on => {}
        true => pieces.delay_start(),
    }
    let status = if ranges.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    let length = [(header::CONTENT_LENGTH, pieces.length())];
    // The server sends no body after HEAD, and so never fetches it.
    let mut response =
        (status, common, AppendHeaders(fields), length, pieces.into_body()).into_response();
    // An HTTP date starts in 1970.
    if entry.attributes.modified.is_some_and(|modified| modified.0 >= 0)
        && let Some(unchanged) = unchanged
    {
        response.headers_mut().typed_insert(LastModified::from(unchanged));
    }
    Ok(response)
}

/// What the body will hold at most, if there is sure to be one and its place is known.
fn span(request: &Parts, wanted: Option<&Wanted>) -> Option<Range<u64>> {
    let conditions = [header::IF_NONE_MATCH, header::IF_RANGE, header::IF_UNMODIFIED_SINCE];
    let conditional = conditions.iter().any(|name| request.headers.contains_key(name))
        || request.headers.typed_get::<IfMatch>().is_some_and(|tags| !tags.is_any());
    let sure = request.method == Method::GET && !conditional;
    wanted.map_or(Some(0..u64::MAX), Wanted::span).filter(|_| sure)
}

/// The first block proves the file's entry too, which saves the unit for a stat.
async fn look_up(
    blocks: &BlockReader,
    path: &SharePath,
    span: Option<Range<u64>>,
) -> Result<Kind, Refusal> {
    blocks.check()?;
    if let Some(span) = span {
        match blocks.open_to_read(path, span).await {
            // A folder, or a range past the end.
            Err(Refusal::IsFolder(..) | Refusal::BadInput(_)) => {}
            opened => return Ok(Kind::File(opened?.entry())),
        }
    }
    blocks.capability().stat(path).await
}

/// Whether its `Content-Type` says so, or says nothing, as for OpenEXR.
fn may_be_image(path: &SharePath) -> bool {
    let media = mime_guess::from_path(path.name()).first_or_octet_stream();
    media.type_() == "image" || media == mime_guess::mime::APPLICATION_OCTET_STREAM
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
