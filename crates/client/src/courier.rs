//! Carries a leaf's spare units from the peer that it last read from to the next, so that the first
//! reads there wait for one more round trip between peers, and not for the grantors.
//!
//! It is only ever a short cut: a peer that gets no units this way asks the grantors. It is taken
//! only between near peers. Others gain nothing from it, and are the ones that sleep with units in hand.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use countdown_budget::{Itinerary, Leg};
use countdown_model::read::ToPeer;
use countdown_model::ring::{Slip, Voucher};
use countdown_model::{CapId, Refusal};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::link::{Link, Phase, Request, Ticket};

/// Shared by all reads of one capability.
pub(crate) struct Courier {
    cap: CapId,
    epoch: Instant,
    itinerary: Mutex<Itinerary<Way>>,
}

/// What to do when a peer has answered a departure.
pub(crate) struct Errand {
    courier: Arc<Courier>,
    number: u64,
    leg: Leg<Way>,
}

/// A connection. A new one to the same peer starts afresh, as that may have restarted.
#[derive(Clone)]
struct Way(Weak<Link>);

impl PartialEq for Way {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl Way {
    fn if_up(&self) -> Option<Arc<Link>> {
        self.0.upgrade().filter(|link| link.phase() == Phase::Up)
    }
}

impl Courier {
    pub fn new(cap: CapId) -> Arc<Self> {
        Arc::new(Self { cap, epoch: Instant::now(), itinerary: Mutex::default() })
    }

    /// Queues a request on `bulk` or else `link`, and sends for the units if the reads were elsewhere.
    pub fn submit(
        self: &Arc<Self>,
        link: Arc<Link>,
        bulk: Option<Arc<Link>>,
        request: Request,
        now: Instant,
    ) -> Result<Ticket, Refusal> {
        if !link.near.load(Relaxed) {
            return bulk.unwrap_or(link).submit(request, now);
        }
        let (cap, mut itinerary) = (self.cap, self.itinerary.lock());
        let way = Way(Arc::downgrade(&link));
        if let Some(bringing) =
            itinerary.on_read(&way, now - self.epoch, || link.is_about_to_leave(cap))
        {
            link.hint(ToPeer::Arrive { cap, bringing }, now);
        }
        let ticket = bulk.unwrap_or(link).submit(request, now);
        self.proceed(&mut itinerary, now);
        ticket
    }

    pub fn forget_slips(&self) {
        self.itinerary.lock().forget_slips();
    }

    fn proceed(self: &Arc<Self>, itinerary: &mut Itinerary<Way>, now: Instant) {
        while let Some((number, leg, slip)) = itinerary.poll_leg(now - self.epoch) {
            let (from, slip) = (leg.from.if_up(), leg.to.if_up().and(slip));
            match from {
                Some(from) => {
                    from.leave(self.cap, slip, Errand { courier: self.clone(), number, leg })
                }
                None => self.deliver(itinerary, number, &leg, (None, None), now),
            }
        }
    }

    fn deliver(
        &self,
        itinerary: &mut Itinerary<Way>,
        number: u64,
        leg: &Leg<Way>,
        (voucher, slip): (Option<Voucher>, Option<Slip>),
        now: Instant,
    ) {
        if let Some(to) = leg.to.0.upgrade() {
            to.hint(ToPeer::Deposit { cap: self.cap, voucher }, now);
        }
        itinerary.on_left(number, &leg.from, slip);
    }
}

impl Errand {
    pub fn run(self, voucher: Option<Voucher>, slip: Option<Slip>, now: Instant) {
        let itinerary = &mut *self.courier.itinerary.lock();
        self.courier.deliver(itinerary, self.number, &self.leg, (voucher, slip), now);
        self.courier.proceed(itinerary, now);
    }
}
