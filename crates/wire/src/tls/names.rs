//! Host names, looked up so that a slow name server delays only the first dial of a name.

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::net::{TcpStream, lookup_host};

/// Names that the ledger gives come and go, so only this many are kept.
const MAX_NAMES: usize = 1_024;

/// What each name last stood for.
pub type KnownNames = BTreeMap<String, Vec<SocketAddr>>;

/// Where [`KnownNames`] are kept for the next process.
pub trait NameStore: Send + Sync {
    /// As last kept, perhaps by another process.
    fn kept_names(&self) -> KnownNames;
    /// Some name has new addresses.
    fn keep_names(&self, names: &KnownNames) -> io::Result<()>;
}

type Found = Result<Vec<SocketAddr>, Arc<io::Error>>;

#[derive(Clone)]
pub(crate) struct LookUp(Shared<BoxFuture<'static, Found>>);

#[derive(Default)]
pub(super) struct Names {
    store: Option<Box<dyn NameStore>>,
    /// Read from the store when the first name is dialed.
    known: Mutex<Option<KnownNames>>,
    under_way: Mutex<BTreeMap<String, LookUp>>,
}

impl Names {
    pub fn kept_in(store: Box<dyn NameStore>) -> Self {
        Self { store: Some(store), ..Self::default() }
    }

    /// What `name` last stood for.
    pub fn known(&self, name: &str) -> Vec<SocketAddr> {
        let mut known = self.known.lock();
        known.get_or_insert_with(|| self.kept()).get(name).cloned().unwrap_or_default()
    }

    /// Starts a look-up, or joins the one under way. It outlives the dials that wait for it.
    pub fn look_up(self: &Arc<Self>, name: &str) -> LookUp {
        let mut under_way = self.under_way.lock();
        let look_up = under_way.entry(name.into()).or_insert_with(|| {
            let (names, name) = (self.clone(), name.to_owned());
            let look_up = async move {
                let found = lookup_host(name.clone()).await.map(Vec::from_iter);
                found.iter().for_each(|addresses| names.note(&name, addresses));
                names.under_way.lock().remove(&name);
                found.map_err(Arc::new)
            };
            let look_up = look_up.boxed().shared();
            tokio::spawn(look_up.clone());
            LookUp(look_up)
        });
        look_up.clone()
    }

    fn note(&self, name: &str, addresses: &[SocketAddr]) {
        let mut addresses = addresses.to_vec();
        // A name server may give them in turns, which is no change.
        addresses.sort();
        if self.known(name) == addresses {
            return;
        }
        let mut known = self.known.lock();
        let known = known.get_or_insert_default();
        known.append(&mut self.kept());
        while known.len() >= MAX_NAMES {
            known.pop_last();
        }
        known.insert(name.into(), addresses);
        if let Some(Err(error)) = self.store.as_ref().map(|store| store.keep_names(known)) {
            tracing::debug!(%error, "cannot store what a host name stands for");
        }
    }

    fn kept(&self) -> KnownNames {
        self.store.as_ref().map(|store| store.kept_names()).unwrap_or_default()
    }
}

impl LookUp {
    pub async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        self.0.clone().await.map_err(|error| io::Error::new(error.kind(), error))
    }

    /// Ends `tcp` if the name turns out to have left `address`. The machine that a home was moved
    /// from still proves its key.
    pub fn end_if_moved(&self, tcp: &TcpStream, address: SocketAddr) -> io::Result<()> {
        let (socket, found) = (SockRef::from(tcp).try_clone()?, self.0.clone());
        tokio::spawn(async move {
            if found.await.is_ok_and(|all| !all.contains(&address)) {
                let _ = socket.shutdown(Shutdown::Both);
            }
        });
        Ok(())
    }
}
