//! Takes writers' deliveries into an owner's folder. Each is published whole, and only then gets real names.
//!
//! | Step | Units | After a kill here |
//! |---|---|---|
//! | Stage each file under a hidden name | One for the name, and one a piece | A repeat goes on from the last whole piece |
//! | Verify and sync each file | | The same |
//! | Take the commit | One for each new folder | The same |
//! | In the folder's turn, catch up at its paths, judge each, and make a version that is served from the hidden names | | The same |
//! | Log the intent, and ask the group | | The next start stops the request, and goes on if the share has the files |
//! | Rename the files, and sync their folders | | The folder is behind, until the next start or `share` goes on |
//! | Update the folder's record and the log, and tell the writer | | A repeat finds the same bytes, and succeeds |
//!
//! `rules`, `notes` and `arrivals` decide, and do no I/O.

mod area;
mod arrivals;
mod batch;
mod batches;
mod blame;
mod cases;
mod catching_up;
mod change;
mod delivery;
mod disk;
mod disowned;
mod fitness;
mod folders;
mod hidden;
mod inbox;
mod layout;
mod leftovers;
mod locks;
mod log;
mod new_disks;
mod notes;
mod old_areas;
mod old_notes;
mod other_receivers;
mod owner;
mod partial;
mod placing;
mod planning;
mod pruning;
mod publishing;
mod renames;
mod rules;
mod sender;
mod session;
mod settling;
mod spot;
mod staged;
mod store;
mod sweep;
mod trim;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;

use countdown_client::{ANSWER_LIMIT, Client};
use countdown_host::mounts::Changes;
use countdown_model::read::FromPeer;
use countdown_model::upkeep::Upkeep;
use countdown_model::writing::Receiving;
use countdown_model::{CapId, Name, Refusal, ShareId, SharePath};
use countdown_peer::{Caller, Peer, Writer};
use countdown_wire::{Connection, Home};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

pub use self::area::Area;
use self::arrivals::{Arrival, Arrivals};
pub use self::batch::{Batch, Reverting};
use self::batches::Batches;
use self::disk::Disk;
pub use self::disowned::disown_replaced_files;
pub use self::folders::{areas, receive};
use self::inbox::Inbox;
pub use self::leftovers::Leftovers;
use self::new_disks::SeenDisks;
use self::other_receivers::{OtherReceivers, WrittenFiles};
pub use self::owner::{Confirm, Hashes, Lag, Owner, Publisher, Unmirrored, Unpublished};
use self::publishing::Publishing;
pub use self::rules::Found;
use self::sender::Sender;
use self::session::Gate;
use self::store::Store;

/// Anyone may ask who wrote files, and each such call costs the grantors a question.
static CALLS: Semaphore = Semaphore::const_new(8);

/// The receiving side of one serving peer.
pub struct Receiver {
    client: Client,
    home: Home,
    owner: Arc<dyn Owner>,
    receiving: Batches<(), Arc<[Receiving]>>,
    arrivals: parking_lot::Mutex<BTreeMap<ShareId, Arrivals>>,
    /// By their shared folders and their areas. None is ever dropped, so no area has two.
    slots: parking_lot::Mutex<BTreeMap<[PathBuf; 2], Arc<Slot>>>,
}

/// The place of one area's inbox. Only those who need that area wait for its disk.
#[derive(Default)]
struct Slot {
    inbox: OnceCell<Arc<Inbox>>,
    sweeping: Arc<tokio::sync::Mutex<()>>,
}

impl Receiver {
    /// Takes the deliveries that come to `peer`. Call [`Self::run`] too.
    pub fn start(peer: &Peer, client: Client, home: Home, owner: Arc<dyn Owner>) -> Arc<Self> {
        let asking = client.clone();
        let receiving = Batches::start(move |_| {
            let client = asking.clone();
            async move { Ok(client.receiving().await?.into()) }
        });
        let (arrivals, slots) = Default::default();
        let receiver = Arc::new(Self { client, home, owner, receiving, arrivals, slots });
        let own = receiver.clone();
        peer.receive_with(Box::new(move |connection, writer| {
            Box::pin(own.clone().serve(connection, writer))
        }));
        receiver
    }

    /// Does what no delivery sets off.
    pub async fn run(self: &Arc<Self>) -> Infallible {
        tokio::join!(self.tidy_up(), self.note_new_disks()).0
    }

    async fn note_new_disks(&self) -> Infallible {
        let (changes, mut seen) = (Changes::from_now(), SeenDisks::default());
        loop {
            for area in self.areas().await.unwrap_or_default().into_values() {
                seen.note_new(area, self.owner.clone());
            }
            changes.next().await;
        }
    }

    /// Settles what an earlier run has left, and deletes what revoked writers have staged.
    async fn tidy_up(self: &Arc<Self>) -> Infallible {
        for round in 0.. {
            for area in self.areas().await.unwrap_or_default().into_values() {
                self.sweep(area, round).await;
            }
            tokio::time::sleep(sweep::INTERVAL).await;
        }
        unreachable!("the rounds never run out")
    }

    /// Waits for the grantors, and leaves all that needs the area's disk to a task.
    async fn sweep(self: &Arc<Self>, area: Area, round: usize) {
        let (own, slot) = (self.clone(), self.slot(&area));
        let Ok(alone) = slot.sweeping.clone().try_lock_owned() else { return };
        let revoked = match slot.inbox.get() {
            Some(inbox) => sweep::find_revoked(&inbox.store, &self.client, round).await,
            None => Vec::new(),
        };
        tokio::spawn(async move {
            if let Ok(Some(inbox)) = own.inbox(area).await {
                sweep::forget_all(&inbox.store, (&own.client, &own.home), revoked).await;
            }
            drop(alone);
        });
    }

    /// Takes a call that is for the receiver, and gives any other back.
    pub async fn take_call(self: Arc<Self>, caller: Caller) -> Option<Caller> {
        let Caller { connection, share, request: Upkeep::Written { author, folder } } = caller
        else {
            return Some(caller);
        };
        let turn = CALLS.acquire().await;
        tokio::spawn(async move {
            let authority = self.client.authority(share.clone(), connection.remote).await;
            drop(turn);
            // The asker waits no longer.
            if authority.is_ok_and(|it| it.is_owner)
                && let Ok(Ok(files)) =
                    timeout(ANSWER_LIMIT, self.written_in(share, author, &folder)).await
            {
                other_receivers::tell(connection, &files).await.ok();
            }
        });
        None
    }

    async fn written_in(
        &self,
        share: Name,
        author: CapId,
        folder: &SharePath,
    ) -> Result<WrittenFiles, Refusal> {
        let area = self.areas().await?.remove(&share).ok_or(Refusal::NotHere)?;
        let inbox = self.inbox(area).await?.ok_or(Refusal::NotHere)?;
        let (store, folder) = (inbox.store.clone(), folder.clone());
        store
            .disk()
            .wait_for(move || Ok(disowned::own_files_in(&store.area, &store.log, author, &folder)))
            .await
    }

    async fn serve(self: Arc<Self>, mut connection: Connection, writer: Writer) {
        let arrival = self.arrivals.lock().entry(writer.terms.share).or_default().next();
        // At once, as the gate may take long at a busy receiver. The session shows life meanwhile.
        let welcome =
            FromPeer::Served { id: 0, units: Default::default(), waits: Default::default() };
        if connection.writer.send(&welcome).await.is_ok() {
            let writer = Arc::new(writer);
            session::run(connection, writer.clone(), self.gate(&writer, arrival)).await;
        }
    }

    async fn gate(&self, writer: &Arc<Writer>, arrival: Arrival) -> Result<Gate, Refusal> {
        let (receiving, cap) =
            tokio::join!(self.receiving.submit(()), self.client.show(writer.cap));
        let receiving = receiving?;
        let receiving = receiving.iter().find(|it| it.share_id == writer.terms.share);
        let Receiving { share, scope, .. } = receiving.ok_or(Refusal::NotHere)?;
        let cap = cap?;
        let author = cap.parent.filter(|_| cap.drawn).unwrap_or(cap.id);
        let area = self.areas().await?.remove(share).ok_or(Refusal::NotHere)?;
        let inbox = self.inbox(area).await?.ok_or_else(|| {
            let why = "the receiver's folder is missing; ask its owner to mount the disk, or to run \
                       `countdown receive` again";
            Refusal::Unavailable(why.into())
        })?;
        let excludes = inbox.excludes.submit(()).await?;
        let other_receivers = OtherReceivers::new(self.client.clone(), inbox.store.clone(), author);
        let sender = Arc::new(Sender {
            store: inbox.store.clone(),
            owner: self.owner.clone(),
            writer: writer.clone(),
            author,
            client: self.client.clone(),
            edits: cap.other_half.is_some(),
            has_other_parts: !scope.covers(&SharePath::root()),
            arrival,
            other_receivers,
            catching_up: inbox.catching_up.clone(),
            has_paid: false.into(),
        });
        Ok(Gate { scope: scope.clone(), excludes, inbox, sender })
    }

    async fn areas(&self) -> Result<BTreeMap<Name, Area>, Refusal> {
        let (client, home) = (self.client.clone(), self.home.clone());
        Disk::of(home.path()).wait_for(move || areas(&client, &home)).await
    }

    fn slot(&self, area: &Area) -> Arc<Slot> {
        self.slots.lock().entry([area.top.clone(), area.dir.clone()]).or_default().clone()
    }

    /// `None` if the area has not been there since this run began.
    async fn inbox(&self, area: Area) -> Result<Option<Arc<Inbox>>, Refusal> {
        let slot = self.slot(&area);
        let start = async || {
            let (group, disk) = (self.client.group().roster().group, Disk::of(&area.top));
            let open = move || area.exists().then(|| Store::open(group, area)).transpose();
            let store = Arc::new(disk.wait_for(open).await.map_err(Some)?.ok_or(None)?);
            let (owner, client, home) =
                (self.owner.clone(), self.client.clone(), self.home.clone());
            let publishing = Publishing::start(store.clone(), owner.clone(), client, home);
            Ok(Arc::new(Inbox::start(store, owner, publishing)))
        };
        match slot.inbox.get_or_try_init(start).await {
            Ok(inbox) => Ok(Some(inbox.clone())),
            Err(None) => Ok(None),
            Err(Some(refusal)) => Err(refusal),
        }
    }
}
