//! GET and HEAD of a path, with ranges and preconditions.

use std::ops::Range;
use std::sync::Arc;

use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use countdown_client::{BlockReader, Kind, OpenFile};
use countdown_model::{Hash, Refusal, SharePath};
use headers::{HeaderMapExt, IfMatch};
use tokio::sync::OwnedSemaphorePermit;

use crate::body::Pieces;
use crate::frames::Frame;
use crate::head::{FileRequest, Head};
use crate::opened::Found;
use crate::range::Wanted;
use crate::shared::Shared;
use crate::versions::Choice;
use crate::{body, listing, precondition, refusal, tools};

/// One request for a path.
struct Asked<'a> {
    file: FileRequest<'a>,
    frame: &'a Frame,
    /// The frame before it was read. Probes read nothing, so this one is really wanted.
    reads_on: bool,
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
    let capability = shared.blocks.capability();
    let follows = hash.is_none() && capability.follows().await?;
    let moves = follows && capability.version().is_none();
    let (parts, permit) = (&shared.parts, &Arc::new(permit));
    let reads_on = frame.previous.as_ref().is_some_and(|previous| {
        shared.blocks.over(capability.fixed_now().into_owned()).has(previous, 0)
    });
    let (target, wanted, viewings) = (request.uri.path(), Wanted::of(request), &shared.viewings);
    let file = FileRequest { path, hash, request, target, wanted, follows, moves, parts, viewings };
    let asked = &Asked { file, frame, reads_on };
    if let Some(found) = hash.and_then(|hash| shared.opened.get(path, hash)) {
        shared.blocks.confirm().await?;
        return send(found, asked, permit).await;
    }
    choice.answer(|blocks| find_and_send(shared, blocks, asked, permit)).await
}

async fn find_and_send(
    Shared { players, opened, .. }: &Shared,
    blocks: BlockReader,
    asked @ Asked { file: file @ FileRequest { request, .. }, .. }: &Asked<'_>,
    permit: &Arc<OwnedSemaphorePermit>,
) -> Result<Response, Refusal> {
    let (reader, span) = (&blocks, &span(request, file.wanted.as_ref()));
    let find = |path: SharePath| async move {
        let (kind, opened) = if asked.frame.is_worth_listing {
            (players.look_up(reader, &path).await?, None)
        } else {
            look_up(reader, &path, span.clone()).await?
        };
        if let Kind::Link(_) = kind { Err(Refusal::IsLink(path)) } else { Ok((path, kind, opened)) }
    };
    let found = blocks.capability().following(file.path, find).await;
    let hash = found.as_ref().ok().and_then(|(_, kind, _)| Some(kind.file()?.hash));
    if file.hash.is_some_and(|wanted| Some(wanted) != hash)
        && matches!(found, Ok(_) | Err(Refusal::NoSuchPath(_)))
    {
        let refusal = refusal::reply(Refusal::Mixed(format!(
            "`{}` has other bytes now, or none, and this gateway never sent those; open it again",
            file.path
        )));
        return Ok((StatusCode::BAD_GATEWAY, refusal).into_response());
    }
    // The cache keeps the block that the look-up paid for while that file is open.
    let (path, kind, _first_block) = found?;
    let Kind::File(entry) = kind else {
        let folder = listing::folder(blocks, &path, request).await?;
        return Ok(precondition::untagged(&request.headers, folder));
    };
    let found = Found { blocks, path, entry };
    opened.keep(file.path, &found);
    send(found, asked, permit).await
}

async fn send(
    Found { blocks, path, entry }: Found,
    Asked { file, frame, reads_on, .. }: &Asked<'_>,
    permit: &Arc<OwnedSemaphorePermit>,
) -> Result<Response, Refusal> {
    let (head, pieces) = match file.head(blocks.capability(), entry).await? {
        Head::Alone(reply) => return Ok(reply),
        Head::Before(head, pieces) => (head, pieces),
    };
    let mut pieces = Pieces::new(blocks.file(path, entry), pieces, file.is_firm(), permit.clone());
    // ffmpeg would decode an image that is cut short.
    let is_image =
        frame.is_measured || (tools::is_ffmpeg(&file.request.headers) && may_be_image(file.path));
    if is_image && entry.size <= blocks.most_bytes() as u64 {
        pieces.send_all_or_nothing();
    }
    match frame.is_worth_listing {
        _ if file.request.method == Method::HEAD => {}
        false => pieces.prime().await?,
        true if *reads_on => {}
        true => pieces.delay_start(),
    }
    // The server sends no body after HEAD, and so never fetches it.
    Ok(head.map(|()| pieces.into_body()))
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
) -> Result<(Kind, Option<OpenFile>), Refusal> {
    blocks.confirm().await?;
    if let Some(span) = span {
        match blocks.open_to_read(path, span).await {
            // A folder, or a range past the end.
            Err(Refusal::IsFolder(..) | Refusal::BadInput(_)) => {}
            opened => return opened.map(|file| (Kind::File(file.entry()), Some(file))),
        }
    }
    Ok((blocks.capability().stat(path).await?, None))
}

/// Whether its `Content-Type` says so, or says nothing, as for OpenEXR.
fn may_be_image(path: &SharePath) -> bool {
    let media = mime_guess::from_path(path.name()).first_or_octet_stream();
    media.type_() == "image" || media == mime_guess::mime::APPLICATION_OCTET_STREAM
}
