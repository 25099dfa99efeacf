//! Runs the client's [`Scheduler`]: its lock, its clock, its connections, and a mailbox for each read.

mod connection;
mod driver;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;

use countdown_model::group::Endpoint;
use countdown_scheduler::{PeerId, ReadId, Wanted};
use countdown_wire::Network;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Options;
pub use connection::escaped;
use driver::Driver;
pub use driver::{Call, Mail, Payer, Request, Scheduler};

/// Shared by all of a client's capabilities. Its connections close when it is dropped.
pub struct Pool {
    driver: Arc<Driver>,
    ids: Mutex<BTreeMap<Endpoint, PeerId>>,
}

/// A read that the scheduler has. Dropping it cancels the read.
pub struct Ticket<'a> {
    pool: &'a Pool,
    call: Arc<Call>,
    pub id: ReadId,
}

impl Pool {
    pub fn new(network: Arc<dyn Network>, options: &Options) -> Self {
        let driver = Arc::new(Driver::new(network, options, connection::spawn));
        Self { driver, ids: Mutex::default() }
    }

    pub fn peer(&self, endpoint: &Endpoint) -> PeerId {
        *self.ids.lock().entry(endpoint.clone()).or_insert_with(|| self.driver.add_peer(endpoint))
    }

    pub fn endpoint(&self, peer: PeerId) -> Endpoint {
        self.driver.endpoint(peer)
    }

    /// Calls the scheduler with the time, and does what it then asks for.
    pub fn with<T>(&self, call: impl FnOnce(&mut Scheduler, std::time::Instant) -> T) -> T {
        self.driver.with(call)
    }

    pub fn submit(&self, wanted: Wanted, request: Request) -> Ticket<'_> {
        let call = Arc::new(Call::new(request));
        let id = self.driver.submit(wanted, call.clone());
        Ticket { pool: self, call, id }
    }

    /// Whether a dial has failed for want of a descriptor since `start`.
    pub fn was_starved_since(&self, start: Instant) -> bool {
        *self.driver.starved_at.lock() >= Some(start)
    }
}

impl Ticket<'_> {
    pub fn next(&self) -> impl Future<Output = Mail> {
        poll_fn(|context| self.call.poll(context))
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.with(|scheduler, _| scheduler.close());
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.pool.with(|scheduler, now| scheduler.finish(self.id, now));
    }
}
