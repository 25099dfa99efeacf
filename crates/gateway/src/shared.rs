//! What all requests to one gateway use.

use std::path::PathBuf;
use std::sync::Arc;

use countdown_client::BlockReader;
use tokio::sync::Semaphore;

use crate::frames::Players;
use crate::opened::Opened;
use crate::resuming::Sent;
use crate::versions::Versions;

pub(crate) struct Shared {
    pub(crate) blocks: BlockReader,
    /// The first part of every path.
    pub(crate) secret: String,
    pub(crate) responses: Arc<Semaphore>,
    pub(crate) players: Players,
    pub(crate) opened: Opened,
    pub(crate) sent: Sent,
    /// The folder of the record of parts.
    pub(crate) parts: Option<PathBuf>,
    pub(crate) versions: Versions,
}
