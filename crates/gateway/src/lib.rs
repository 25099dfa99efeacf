//! Serves one capability over HTTP on loopback, so that any tool that opens URLs can read it.
//!
//! ```no_run
//! # async fn example(capability: countdown_client::Capability) -> std::io::Result<()> {
//! use countdown_client::BlockReader;
//! use countdown_gateway::Gateway;
//!
//! let blocks = BlockReader::new(capability, BlockReader::DEFAULT_BYTES);
//! let gateway = Gateway::bind(blocks, ([127, 0, 0, 1], 0).into())?;
//! println!("{}", gateway.base_url());
//! gateway.serve().await
//! # }
//! ```

mod body;
mod callers;
mod file;
mod frames;
mod gathered;
mod guard;
mod head;
mod later_grants;
mod listing;
mod opened;
mod parts;
mod precondition;
mod range;
mod refusal;
mod resuming;
mod routes;
mod shared;
mod tools;
mod versions;
mod viewings;
mod webdav;

/// The rules of HTTP that any server of a capability's files needs. The portal has them too.
pub mod http {
    pub use crate::guard::{confine, decode_path, encode_name, is_loopback, split_secret};
    pub use crate::head::{FileRequest, Head, Piece};
    pub use crate::listing::none_if_broken;
    pub use crate::parts::PartsRecord;
    pub use crate::range::Wanted;
    pub use crate::refusal::reply as refusal_reply;
    pub use crate::routes::{Circle, Route};
    pub use crate::viewings::Viewings;
    pub use crate::webdav::{ALLOWED, Propfind, is_propfind, page_refusal};
}

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use countdown_client::{BlockReader, Client};
use countdown_model::{Refusal, SharePath, escape};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Semaphore;

use crate::callers::{Caller, Door};
use crate::frames::Players;
use crate::later_grants::LaterGrants;
use crate::opened::Opened;
use crate::parts::PartsRecord;
use crate::shared::Shared;
use crate::versions::{Choice, Versions};
use crate::viewings::Viewings;
use crate::webdav::{ALLOWED, Propfind, is_propfind};

/// Each holds a socket and its buffers.
const MAX_RESPONSES: usize = 1_024;
/// Whatever the kernel buffers for a reader that then hangs up was paid for in vain.
const SEND_BUFFER_BYTES: u32 = 256 << 10;

/// A bound gateway. Only its own user and root can use it, and only with its base URL.
pub struct Gateway {
    listener: TcpListener,
    base_url: String,
    shared: Shared,
    allows_other: bool,
}

impl Gateway {
    /// It serves each new version, unless `blocks` is fixed to one.
    ///
    /// Listens on `address`, where port 0 picks a free one. Any address but loopback is refused
    /// with `InvalidInput`, because what the gateway sends is not encrypted.
    pub fn bind(blocks: BlockReader, address: SocketAddr) -> io::Result<Self> {
        if !address.ip().is_loopback() {
            let why = "the gateway is not encrypted, so it listens only on loopback; \
                       run one on each machine that reads";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
        }
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // Accepted connections inherit these.
        socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        socket.set_nodelay(true)?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(MAX_RESPONSES as u32)?;
        let secret = format!("{:032x}", rand::random::<u128>());
        let base_url = format!("http://{}/{secret}/", listener.local_addr()?);
        let responses = Arc::new(Semaphore::new(MAX_RESPONSES));
        let (players, opened, versions) = (Players::new(), Opened::new(), Versions::new());
        let parts = PartsRecord::new(blocks.capability().cache_dir().map(|it| it.join("parts")));
        let (parts, viewings) = (Arc::new(parts), Viewings::default());
        let shared = Shared {
            blocks,
            secret,
            responses,
            players,
            opened,
            parts,
            versions,
            viewings,
            later_grants: None,
        };
        Ok(Self { listener, base_url, shared, allows_other: false })
    }

    /// Whether to serve every user of the machine who has the base URL.
    pub fn allow_other(self, allows_other: bool) -> Self {
        Self { allows_other, ..self }
    }

    /// Records in `folder`, and not in the client's cache, which bytes were sent. Without that
    /// record a resumed download can join two versions, so it must outlast the readers' parts.
    pub fn record_parts_in(mut self, folder: PathBuf) -> Self {
        self.shared.parts = Arc::new(PartsRecord::new(Some(folder)));
        self
    }

    /// Says that it reads under what the share's `name` stood for on the device of `client`.
    pub fn by_name(mut self, client: Client, name: String) -> Self {
        self.shared.later_grants = Some(LaterGrants::new(client, name));
        self
    }

    /// The URL of the capability's top folder, ending in a slash. It is a secret.
    pub fn base_url(&self) -> &str {
        &self.base_url
    }

    /// Answers requests until it is dropped.
    pub async fn serve(self) -> io::Result<()> {
        let router = Router::new().fallback(respond).with_state(Arc::new(self.shared));
        let door = Door::new(self.listener, self.allows_other);
        axum::serve(door, router.into_make_service_with_connect_info::<Caller>()).await
    }
}

async fn respond(
    State(shared): State<Arc<Shared>>,
    ConnectInfo(caller): ConnectInfo<Caller>,
    request: Request,
) -> Response {
    let (request, body) = request.into_parts();
    let mut response = admit(&shared, caller, &request, body).await.unwrap_or_else(refusal::reply);
    guard::confine(response.headers_mut());
    response
}

async fn admit(
    shared: &Shared,
    caller: Caller,
    request: &Parts,
    body: Body,
) -> Result<Response, Refusal> {
    let path = guard::admit(request, &shared.secret)?;
    caller.verdict.inspect_err(|refusal| tracing::warn!("a request was refused: {refusal}"))?;
    if !matches!(request.method, Method::GET | Method::HEAD) && !is_propfind(&request.method) {
        let refusal = refusal::reply(Refusal::BadInput("the gateway is read-only".into()));
        let allow = [(header::ALLOW, ALLOWED)];
        return Ok((StatusCode::METHOD_NOT_ALLOWED, allow, refusal).into_response());
    }
    let choice = shared.versions.choice(&shared.blocks, request)?;
    let mut response =
        answer(shared, &choice, path, request, body).await.unwrap_or_else(refusal::reply);
    choice.tell(response.headers_mut());
    Ok(response)
}

async fn answer(
    shared: &Shared,
    choice: &Choice<'_>,
    path: SharePath,
    request: &Parts,
    body: Body,
) -> Result<Response, Refusal> {
    let permit = shared.responses.clone().try_acquire_owned().map_err(|_| {
        Refusal::Unavailable(format!("the gateway has {MAX_RESPONSES} replies open; try later"))
    })?;
    if is_propfind(&request.method) {
        let asked = match Propfind::read(request, body, path).await {
            Ok(asked) => asked,
            Err(refusal) => return Ok(*refusal),
        };
        let capability = shared.blocks.capability();
        let moves = capability.follows().await? && capability.version().is_none();
        let record = (shared.parts.clone(), capability.terms().await?.share);
        let asked = asked.recording_in(moves.then_some(record));
        return choice.answer(|blocks| listing::properties(blocks, &asked)).await;
    }
    let untagged = |reply| precondition::untagged(&request.headers, reply);
    match request.uri.query().unwrap_or("") {
        "" => file::reply(shared, choice, path, None, request, permit).await,
        query if let Some(hash) = query.strip_prefix("hash=") => {
            file::reply(shared, choice, path, Some(hash.parse()?), request, permit).await
        }
        "stat" => choice.answer(|blocks| listing::stat(blocks, &path)).await.map(untagged),
        "list" => choice.answer(|blocks| listing::list(blocks, &path)).await.map(untagged),
        query @ ("later-paths" | "later-units") if let Some(later) = &shared.later_grants => {
            let have =
                later.have(shared.blocks.capability(), &path, query == "later-units").await?;
            Ok(Json(have).into_response())
        }
        other => Err(Refusal::BadInput(format!(
            "`?{}` is not `?stat`, `?list` or `?hash=HASH`; write a `?` in a name as %3F",
            escape(other)
        ))),
    }
}
