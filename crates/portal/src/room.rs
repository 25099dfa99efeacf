//! The portal's one budget of memory. An open reply may hold a block. It draws on this for anything
//! more, before that is fetched.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use countdown_client::BLOCK_BYTES;
use countdown_model::{Refusal, Scope};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// A permit is a KiB.
const MIB: u32 = 1 << 10;
const BLOCK: u32 = (BLOCK_BYTES >> 10) as u32;
const BUDGET: u32 = 384 * MIB;
/// What read-ahead leaves free. Viewers that pause keep theirs, and must not keep pages from others.
const KEPT_FOR_LISTINGS: u32 = 128 * MIB;
/// Less than that, so that one link's viewers cannot either.
const LISTINGS_OF_A_LINK: u32 = 96 * MIB;
/// The most of that which one listing counts for. So it waits for any other as large, but not for the
/// text of a few viewers that pause.
const LARGE_LISTING: u32 = 64 * MIB;
/// One page of a listing: as it arrives, as entries, and as text.
const LISTING: u32 = 6 * MIB;
/// A link's pages that keep more than this of earlier rows are built one at a time.
const FEW_ROWS: u32 = 4 * MIB;
const ENTRIES_PER_KIB: u64 = 2;
/// A request that gets no room in this time is refused.
const WAIT_LIMIT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Budget(Arc<Semaphore>);

/// One link's access to the budget.
pub struct Room {
    budget: Budget,
    for_listings: Arc<Semaphore>,
    /// One permit, for the page that may keep more than [`FEW_ROWS`].
    turn: Arc<Semaphore>,
}

/// Memory for the rows that come before a page.
#[derive(Default)]
pub struct EarlierRows {
    memory: Vec<OwnedSemaphorePermit>,
    turn: Option<OwnedSemaphorePermit>,
}

/// Memory for a listing and the text that is made of it, from its link's part and from the budget.
pub struct Reservation([OwnedSemaphorePermit; 2]);

/// Text that keeps its reservation until the server has sent it.
struct Counted(String, Reservation);

impl Budget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET as usize)))
    }

    pub fn room_for_a_link(&self) -> Room {
        Room {
            budget: self.clone(),
            for_listings: Arc::new(Semaphore::new(LISTINGS_OF_A_LINK as usize)),
            turn: Arc::new(Semaphore::new(1)),
        }
    }
}

impl Room {
    /// Memory for one block of read-ahead, if there is some to spare.
    pub fn for_a_block(&self) -> Option<OwnedSemaphorePermit> {
        let block = self.budget.0.clone().try_acquire_many_owned(BLOCK).ok()?;
        (self.budget.0.available_permits() >= KEPT_FOR_LISTINGS as usize).then_some(block)
    }

    /// Adds `bytes` to `rows`. The holder of the turn waits for no viewer and for no memory, so others
    /// may wait for it, and its rows do not count as the link's.
    pub async fn for_rows(&self, rows: &mut EarlierRows, bytes: usize) -> Result<(), Refusal> {
        let wanted = bytes.div_ceil(1 << 10);
        let held: usize = rows.memory.iter().map(OwnedSemaphorePermit::num_permits).sum();
        if rows.turn.is_none() && held + wanted > FEW_ROWS as usize {
            let turn = timeout(WAIT_LIMIT, self.turn.clone().acquire_owned()).await;
            rows.turn = Some(turn.ok().and_then(Result::ok).ok_or_else(full)?);
        }
        let wanted = wanted.try_into().map_err(|_| full())?;
        rows.memory.push(self.budget.0.clone().try_acquire_many_owned(wanted).map_err(|_| full())?);
        Ok(())
    }

    /// Waits its turn. The caller must hold no reservation, or all could wait for each other.
    pub async fn for_a_listing(&self, scope: &Scope) -> Result<Reservation, Refusal> {
        // The folder of a frame range is listed whole.
        let frames = scope.frames().iter().map(|it| u64::from(it.last.abs_diff(it.first)));
        let wanted = u64::from(LISTING) + frames.sum::<u64>() / ENTRIES_PER_KIB;
        let wanted = wanted.min(LISTINGS_OF_A_LINK.into()) as u32;
        let both = async {
            let own = self.for_listings.clone().acquire_many_owned(wanted.min(LARGE_LISTING));
            let own = own.await.ok()?;
            Some([own, self.budget.0.clone().acquire_many_owned(wanted).await.ok()?])
        };
        timeout(WAIT_LIMIT, both).await.ok().flatten().map(Reservation).ok_or_else(full)
    }
}

impl Reservation {
    /// Keeps only what `text` takes beyond a block. Fails if that is more than there is.
    pub fn hold(mut self, mut text: String) -> Result<Bytes, Refusal> {
        text.shrink_to_fit();
        let beyond = text.len().saturating_sub(BLOCK_BYTES as usize).div_ceil(1 << 10);
        let wanted = beyond.min(LISTINGS_OF_A_LINK as usize);
        for permit in &mut self.0 {
            match permit.num_permits().checked_sub(wanted) {
                Some(spare) => drop(permit.split(spare)),
                None => {
                    let lacking = (wanted - permit.num_permits()) as u32;
                    let more = permit.semaphore().clone().try_acquire_many_owned(lacking);
                    permit.merge(more.map_err(|_| full())?);
                }
            }
        }
        Ok(Bytes::from_owner(Counted(text, self)))
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        let Self(text, _reservation) = self;
        text.as_bytes()
    }
}

fn full() -> Refusal {
    Refusal::Unavailable("the portal has no memory for another listing".into())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn read_ahead_and_one_links_viewers_leave_room_for_another_links_page() {
        let (budget, scope) = (Budget::new(), Scope::everything());
        let [greedy, other] = [(); 2].map(|()| budget.room_for_a_link());
        let listing =
            |room: &Room| tokio::task::unconstrained(room.for_a_listing(&scope)).now_or_never();
        let blocks = Vec::from_iter(std::iter::from_fn(|| greedy.for_a_block()));
        assert_eq!(blocks.len(), 256);
        let page = || listing(&greedy)?.unwrap().hold("x".repeat(11 << 20)).ok();
        let mut pages = Vec::from_iter(std::iter::from_fn(page));
        assert_eq!(pages.len(), 9);
        assert!(listing(&other).is_some());
        pages.pop();
        assert!(page().is_some());
    }

    #[tokio::test]
    async fn late_pages_of_one_link_wait_for_each_other_and_leave_room_for_another_links() {
        let budget = Budget::new();
        let [busy, other] = [(); 2].map(|()| budget.room_for_a_link());
        let page = async |room: &Room, mib: usize| {
            let mut rows = EarlierRows::default();
            for _ in 0..mib {
                room.for_rows(&mut rows, 1 << 20).await.unwrap();
            }
            rows
        };
        let first = page(&busy, 150).await;
        let mut waiting = Vec::from_iter((0..3).map(|_| Box::pin(page(&busy, 150))));
        let wait = |page| tokio::task::unconstrained(page).now_or_never().is_none();
        assert!(waiting.iter_mut().all(wait));
        let _beside = [page(&busy, 4).await, page(&other, 150).await];
        drop(first);
        futures::future::join_all(waiting.into_iter().map(|page| page.map(drop))).await;
    }

    #[tokio::test]
    async fn a_listing_of_a_wide_frame_range_waits_for_another_but_not_for_a_paused_viewer() {
        let (room, scope) =
            (Budget::new().room_for_a_link(), Scope::parse(["p.######.exr@0-999999"]).unwrap());
        let listing = || room.for_a_listing(&scope).now_or_never();
        let first = listing().unwrap().unwrap();
        assert!(listing().is_none());
        let _paused = first.hold("x".repeat(11 << 20)).unwrap();
        assert!(listing().is_some());
    }
}
