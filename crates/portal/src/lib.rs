//! Serves [links](countdown_model::portal) to browsers, over HTTP/1.1 and TLS.
//!
//! It keeps no listing, and no bytes of a file that is read. Each reply is made of what a peer has served for that
//! request, so a link's count and its revocation hold for viewers as they do for any holder.
//!
//! | File | Job |
//! |---|---|
//! | `address` | The certificate, and the URL that links start with |
//! | `door`, `socket`, `visit` | Connections, and their bounds |
//! | `links` | From a secret to its capability |
//! | `answer`, `query` | One request |
//! | `body` | A file's bytes, at the viewer's pace |
//! | `room` | The budget of memory |
//! | `folder`, `page`, `order`, `lists`, `words`, `media`, `wget` | What a viewer sees |
//! | `downloads` | How the downloads of a page have ended |
//! | `deliveries`, `outbox` | Which files were sent whole, and telling the group |
//! | `uploads` | Links that take files |

mod address;
mod answer;
mod body;
mod deliveries;
mod door;
mod downloads;
mod folder;
mod links;
mod lists;
mod media;
mod order;
mod outbox;
mod page;
mod query;
mod room;
mod socket;
mod uploads;
mod visit;
mod wget;
mod words;

use std::fs::{File, TryLockError};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use countdown_client::Client;
use countdown_gateway::http::{PartsRecord, Viewings};
use countdown_host::files;
use countdown_model::Refusal;
use countdown_wire::Group;

pub use crate::address::Certificate;
use crate::address::PublicUrl;
use crate::answer::Site;
use crate::deliveries::Deliveries;
use crate::door::Door;
use crate::links::Links;
use crate::outbox::{Outbox, Reporter, until_available};
use crate::uploads::Uploads;

/// How to run a portal.
pub struct PortalConfig {
    pub group: Group,
    pub listen: SocketAddr,
    /// Without one it listens only on loopback, or behind the proxy that `url` names.
    pub certificate: Option<Certificate>,
    /// Where browsers reach it, if neither the certificate nor the address says so.
    pub url: Option<String>,
    /// For what must outlast a restart. It holds no secret, and no files but unfinished uploads.
    pub folder: PathBuf,
    /// The device's record of which bytes were sent, which its gateways use too.
    pub parts: PathBuf,
}

/// A portal that listens, and that the group knows.
pub struct Portal {
    door: Door,
    site: Arc<Site>,
    reporter: Reporter,
    _lock: File,
}

impl Portal {
    /// Waits for the grantors for as long as they are unavailable.
    pub async fn start(config: PortalConfig) -> Result<Self, Refusal> {
        let PortalConfig { group, listen, certificate, url, folder, parts } = config;
        let door = Door::bind(listen, certificate.as_ref().map(Certificate::acceptor))
            .map_err(|error| Refusal::BadInput(format!("cannot listen on {listen}: {error}")))?;
        let url = PublicUrl::choose(door.address(), certificate.as_ref(), url.as_deref())?;
        let _lock = lock(&folder)?;
        // This client stores no listing on the disk.
        let client = Client::new(group);
        let check_key = until_available(|| client.start_portal(url.as_str())).await?.check_key;
        let (outbox, reporter) = Outbox::open(folder.join("deliveries"), client.clone());
        let uploads = Uploads::new(client.clone(), folder.join("uploads"));
        tokio::spawn(uploads.clone().forget_revoked());
        let links = Links::new(client, check_key);
        let parts = Arc::new(open_parts(parts, &folder));
        let deliveries = Deliveries::open(folder.join("sent.jsonl"), outbox);
        let (viewings, run) = (Viewings::default(), rand::random::<u64>().to_string());
        let site = Site { url, links, deliveries, uploads, parts, viewings, run };
        Ok(Self { door, site: Arc::new(site), reporter, _lock })
    }

    /// What every link starts with. It ends in a slash.
    pub fn url(&self) -> &str {
        self.site.url.as_str()
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.door.address()
    }

    /// Answers requests until `stop` completes, and then cuts off the replies that are under way.
    pub async fn serve_until<T>(self, stop: impl Future<Output = T>) -> T {
        let stopped = tokio::select! {
            stopped = self.door.serve_until(&self.site, stop) => stopped,
            never = self.reporter.run() => match never {},
        };
        self.site.deliveries.rewrite_log();
        stopped
    }
}

/// Release 0.6 kept a record for each link, in the portal's own `folder`.
fn open_parts(parts: PathBuf, folder: &Path) -> PartsRecord {
    let record = PartsRecord::new(Some(parts));
    for link in folder.join("parts").read_dir().into_iter().flatten().flatten() {
        if let Err(error) = record.absorb(&link.path()) {
            tracing::warn!("{} is left for the next start: {error}", link.path().display());
        }
    }
    record
}

/// Two portals in one folder would undo each other's log of deliveries.
fn lock(folder: &Path) -> Result<File, Refusal> {
    let fault = |error| Refusal::LocalFault(format!("cannot use {}: {error}", folder.display()));
    let file = files::private_folder(folder).and_then(|()| File::open(folder)).map_err(fault)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            Err(Refusal::BadInput("this device already runs a portal; stop that one first".into()))
        }
        // Some network disks cannot lock a folder.
        _ => Ok(file),
    }
}
