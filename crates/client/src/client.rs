//! A device's handle on its group.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};

use countdown_model::command::{Command, Done, Receipt, RequestName};
use countdown_model::group::Endpoint;
use countdown_model::read::ToPeer;
use countdown_model::{CapId, Hash, Name, Refusal};
use countdown_wire::{Group, Home, Network, again_if_paused};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::fetcher::Leaves;
use crate::handles::Handles;
use crate::joint::Payers;
use crate::newest::Opened;
use crate::peers::Pool;
use crate::status::{LeafStatus, Subject};
use crate::timing::PROGRESS_LIMIT;
use crate::{Capability, Invitation, Options, RawPeer, unexpected};

/// One device's access to its group and the serving peers. Clones share connections and caches.
///
/// Nothing is dialed until it is needed. Every call ends within 10 s of its last progress.
#[derive(Clone)]
pub struct Client(Arc<Inner>);

struct Inner {
    group: Group,
    second_link: OnceLock<Group>,
    pool: Arc<Pool>,
    cache_dir: Option<PathBuf>,
    opened: Arc<Opened>,
    home: OnceLock<Home>,
    /// The grants and delegations that failed, and may yet take effect.
    abandoned: Mutex<BTreeSet<RequestName>>,
    handles: Arc<Handles<Capability>>,
}

impl Client {
    /// A client that stores nothing on disk.
    pub fn new(group: Group) -> Self {
        Self::with(group, Options::default())
    }

    /// A client with settings of its own.
    pub fn with(group: Group, options: Options) -> Self {
        let pool = Arc::new(Pool::new(group.network().clone(), &options));
        let cache_dir = options.cache_dir;
        Self(Arc::new(Inner {
            group,
            second_link: OnceLock::new(),
            pool,
            opened: Arc::new(Opened::new(cache_dir.clone())),
            cache_dir,
            home: OnceLock::new(),
            abandoned: Mutex::default(),
            handles: Arc::new(Handles::new()),
        }))
    }

    /// The client of the device whose home is the folder `home`.
    pub fn open(home: impl Into<PathBuf>) -> Result<Self, Refusal> {
        let home = Home::new(home);
        // The network would make a key in any folder.
        home.joined()?;
        Self::open_over(&home, network_of(&home)?)
    }

    /// Like [`Self::open`], over a network of the caller's.
    pub fn open_over(home: &Home, network: Arc<dyn Network>) -> Result<Self, Refusal> {
        let options = Options { cache_dir: Some(home.cache_dir()), ..Options::default() };
        let client = Self::with(home.group(network)?, options);
        client.0.home.get_or_init(|| home.clone());
        Ok(client)
    }

    /// Admits the device whose home is `home`, making its key if need be, and returns its name.
    /// Safe to repeat after any failure.
    pub async fn join(
        home: impl Into<PathBuf>,
        invitation: &Invitation,
    ) -> Result<(Self, Name), Refusal> {
        let home = Home::new(home);
        Self::join_over(&home, network_of(&home)?, invitation).await
    }

    /// Like [`Self::join`], over a network of the caller's.
    pub async fn join_over(
        home: &Home,
        network: Arc<dyn Network>,
        invitation: &Invitation,
    ) -> Result<(Self, Name), Refusal> {
        if home.roster().map_err(unusable_home)?.is_some_and(|r| r.group != invitation.roster.group)
        {
            return Err(Refusal::BadInput(format!(
                "{} belongs to another group; join with another --home, or after a restore first copy \
                 the administrator's `group.json` into it",
                home.path().display()
            )));
        }
        let newcomer = Self::new(Group::new(network.clone(), invitation.roster.clone()));
        let name = newcomer.accept(invitation).await?;
        home.save_roster(&newcomer.group().roster()).map_err(unusable_home)?;
        Ok((Self::open_over(home, network)?, name))
    }

    /// Admits this client's key, with no home to record it in. Safe to repeat.
    pub async fn accept(&self, invitation: &Invitation) -> Result<Name, Refusal> {
        match self.group().command(Command::Join { secret: invitation.secret }).await? {
            Done::Joined(name) => Ok(name),
            _ => Err(unexpected()),
        }
    }

    /// The link to the grantors.
    pub fn group(&self) -> &Group {
        &self.0.group
    }

    /// `None` unless the client was opened in one.
    pub fn home(&self) -> Option<&Home> {
        self.0.home.get()
    }

    pub(crate) async fn revoking(&self, command: Command) -> Result<Receipt, Refusal> {
        match self.group().command(command).await? {
            Done::Revoked(receipt) => Ok(receipt),
            _ => Err(unexpected()),
        }
    }

    pub(crate) fn abandoned(&self) -> &Mutex<BTreeSet<RequestName>> {
        &self.0.abandoned
    }

    /// A handle for reading under `id`. It costs nothing, and checks nothing until it is used.
    pub fn capability(&self, id: CapId) -> Capability {
        let Inner { group, pool, cache_dir, opened, handles, .. } = &*self.0;
        handles.get_or_make(id, || {
            let (group, pool, opened) = (group.clone(), pool.clone(), opened.clone());
            let handles = Arc::downgrade(handles);
            Capability::new(id, group, pool, cache_dir.as_deref(), opened, handles, None)
        })
    }

    /// One handle for several capabilities that follow the same share. It shows all their paths, and
    /// the first that has a path and a unit pays for it. Its caches end when any of them does. Free.
    pub async fn together(&self, ids: &[CapId]) -> Result<Capability, Refusal> {
        match ids {
            [] => return Err(Refusal::BadInput("name at least one capability".into())),
            [only] => return Ok(self.capability(*only)),
            _ => {}
        }
        let parts = Vec::from_iter(ids.iter().map(|id| self.capability(*id)));
        let terms = try_join_all(parts.iter().map(Capability::terms)).await?;
        let is_one_share = terms.iter().all(|it| it.share == terms[0].share);
        let payers = Payers::new(terms.into_iter().map(|it| it.scope).collect())?;
        let joint = Capability::joining(parts, payers).filter(|_| is_one_share);
        joint.ok_or_else(|| Refusal::BadInput("they must all follow the same share".into()))
    }

    /// Whether the link whose secret has this hash is live, and which capability it stands for.
    pub fn link_status(&self, secret_hash: Hash) -> LeafStatus {
        LeafStatus::new(Subject::Link(secret_hash), self.0.group.clone(), self.0.pool.clone())
    }

    /// For a mirror's questions. A serving peer's own link leads to the leader, where they would wait
    /// behind every refill. This one keeps to a following capability.
    pub(crate) fn second_link(&self) -> &Group {
        let Inner { group, second_link, .. } = &*self.0;
        second_link.get_or_init(|| group.another_link())
    }

    /// A handle with the routes of another device's capability, whose requests `leaves` pay for.
    pub(crate) fn capability_for_fetching(&self, id: CapId, leaves: Arc<Leaves>) -> Capability {
        let (group, pool) = (self.second_link().clone(), self.0.pool.clone());
        let opened = Arc::new(Opened::new(None));
        Capability::new(id, group, pool, None, opened, Weak::new(), Some(leaves))
    }

    /// Tells a serving peer that its appointments may have changed, and waits until it has heard.
    pub async fn nudge(&self, peer: &Endpoint) -> Result<(), Refusal> {
        let exchange = || async {
            let mut peer = RawPeer::dial(&**self.group().network(), peer).await?;
            peer.send(&ToPeer::Nudge).await?;
            peer.send(&ToPeer::Ping).await?;
            peer.next().await
        };
        again_if_paused(|| async {
            match timeout(PROGRESS_LIMIT, exchange()).await {
                Ok(Ok(_)) => Ok(()),
                _ => Err(Refusal::NoPeer),
            }
        })
        .await
    }
}

fn network_of(home: &Home) -> Result<Arc<dyn Network>, Refusal> {
    Ok(Arc::new(home.tls().map_err(unusable_home)?))
}

fn unusable_home(error: std::io::Error) -> Refusal {
    Refusal::BadInput(format!("the device's home cannot be used: {error}"))
}
