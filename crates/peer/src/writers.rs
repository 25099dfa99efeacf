//! Hands a writer's connection to whatever receives deliveries, with the units of its capability.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use countdown_budget::{Leaf, Taken, Unit};
use countdown_host::heap;
use countdown_model::read::FromPeer;
use countdown_model::refill::Terms;
use countdown_model::writing::{self, Rights};
use countdown_model::{CapId, DeviceId, Refusal, delivery};
use countdown_wire::{Connection, async_trait};
use futures::future::BoxFuture;
use tokio::runtime::Handle;

/// Talks to one writer until it hangs up. It sends the answer to the writer's first frame.
pub type Receive = Box<dyn Fn(Connection, Writer) -> BoxFuture<'static, ()> + Send + Sync>;

/// The budget that reads draw on too.
#[async_trait]
pub(crate) trait Units: Send + Sync {
    async fn take(&self, leaf: Leaf) -> Taken;
    fn spend(&self, unit: Unit);
    fn put_back(&self, unit: Unit);
    fn release(&self, leaf: Leaf);
}

/// A delivery of so many files leaves megabytes in the heaps of whichever threads it ran on.
const MANY_OPERATIONS: u64 = 1_000;

/// The proven holder of a write capability. Its spare units go back when this is dropped.
pub struct Writer {
    pub cap: CapId,
    pub terms: Terms,
    pub rights: Rights,
    /// How many permits it has had.
    operations: AtomicU64,
    units: Arc<dyn Units>,
}

/// The right to one operation. Keep it until the effect is done: it is in the window until then.
/// Dropping it puts the unit back.
#[must_use]
pub struct Permit {
    unit: Option<Unit>,
    units: Arc<dyn Units>,
}

impl Writer {
    /// Waits for a unit, as a read does.
    pub async fn permit(&self) -> Result<Permit, Refusal> {
        let unit = self.units.take(self.leaf()).await?;
        self.operations.fetch_add(1, Relaxed);
        Ok(Permit { unit: Some(unit), units: self.units.clone() })
    }

    async fn admit(leaf: Leaf, units: Arc<dyn Units>) -> Result<Self, Refusal> {
        let unit = units.take(leaf).await?;
        let terms = unit.terms().clone();
        units.put_back(unit);
        let rights = Rights::of(terms.root).ok_or_else(writing::only_reads)?;
        Ok(Self { cap: leaf.cap, terms, rights, operations: 0.into(), units })
    }

    fn leaf(&self) -> Leaf {
        Leaf { cap: self.cap, reader: self.terms.holder }
    }
}

impl Permit {
    /// The operation has had its effect.
    pub fn spend(mut self) {
        self.unit.take().into_iter().for_each(|unit| self.units.spend(unit));
    }
}

/// Charges holders for what the peer answers outside their sessions.
#[derive(Clone)]
pub struct Till(pub(crate) Arc<dyn Units>);

/// The unit for a holder's only operation. The leaf's spare units go back with it.
#[must_use]
pub struct Ticket {
    permit: Option<Permit>,
    leaf: Leaf,
    units: Arc<dyn Units>,
}

impl Till {
    /// Waits for a unit of `cap`, as a read by `reader` does.
    pub async fn take(&self, cap: CapId, reader: DeviceId) -> Result<(Terms, Ticket), Refusal> {
        let mut ticket = Ticket { permit: None, leaf: Leaf { cap, reader }, units: self.0.clone() };
        let unit = self.0.take(ticket.leaf).await?;
        let terms = unit.terms().clone();
        ticket.permit = Some(Permit { unit: Some(unit), units: self.0.clone() });
        Ok((terms, ticket))
    }
}

impl Ticket {
    /// See [`Permit::spend`].
    pub fn spend(mut self) {
        self.permit.take().into_iter().for_each(Permit::spend);
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.permit = None;
        self.units.release(self.leaf);
    }
}

/// Only a key that gets a unit of a write capability may send large frames.
pub(crate) async fn serve(
    mut connection: Connection,
    cap: CapId,
    units: Arc<dyn Units>,
    receive: Option<&Receive>,
    is_member: &AtomicBool,
) {
    match (Writer::admit(Leaf { cap, reader: connection.remote }, units).await, receive) {
        (Ok(writer), Some(receive)) => {
            is_member.store(true, Relaxed);
            connection.reader.set_limit(delivery::FRAME_BYTES);
            receive(connection, writer).await;
        }
        (admitted, _) => {
            let refusal = admitted.err().unwrap_or(Refusal::NotHere);
            connection.writer.send(&FromPeer::Closing(refusal)).await.ok();
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.units.release(self.leaf());
        if *self.operations.get_mut() >= MANY_OPERATIONS
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn_blocking(heap::give_back_freed_memory);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.unit.take().into_iter().for_each(|unit| self.units.put_back(unit));
    }
}
