//! What all requests to one gateway use.

use std::sync::Arc;

use countdown_client::BlockReader;
use tokio::sync::Semaphore;

use crate::frames::Players;
use crate::later_grants::LaterGrants;
use crate::opened::Opened;
use crate::parts::PartsRecord;
use crate::versions::Versions;
use crate::viewings::Viewings;

pub(crate) struct Shared {
    pub(crate) blocks: BlockReader,
    /// The first part of every path.
    pub(crate) secret: String,
    pub(crate) responses: Arc<Semaphore>,
    pub(crate) players: Players,
    pub(crate) opened: Opened,
    pub(crate) parts: Arc<PartsRecord>,
    pub(crate) versions: Versions,
    pub(crate) viewings: Viewings,
    /// Only if it reads by a share's name.
    pub(crate) later_grants: Option<LaterGrants>,
}
