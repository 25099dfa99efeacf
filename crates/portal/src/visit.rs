//! What the requests of one connection share.

use std::sync::Arc;
use std::time::Duration;

use countdown_model::Refusal;
use countdown_model::query::CapView;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::links::{Link, Seat};
use crate::socket::Unsent;
use crate::uploads::Upload;

/// For a reply that is under way to end in good order, before a revocation or a stop closes its connection.
const LAST_WORDS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Visit {
    /// With the link of the latest request. A proxy sends those of many links on one connection.
    seat: watch::Sender<Option<Seat>>,
    pub unsent: Unsent,
    /// That of its latest request, which so counts as being sent.
    pub upload: Mutex<Option<Arc<Upload>>>,
}

impl Visit {
    pub fn sit_down(&self, link: &Arc<Link>, view: Arc<CapView>) -> Result<(), Refusal> {
        if !self.seat.borrow().as_ref().is_some_and(|seat| Arc::ptr_eq(&seat.link, link)) {
            self.seat.send_replace(None);
            self.seat.send_replace(Some(link.seat(view)?));
        }
        Ok(())
    }

    pub fn is_seated(&self) -> bool {
        self.seat.borrow().is_some()
    }

    /// Completes when a request has shown a link that is not revoked.
    pub async fn seated(&self) {
        self.seat.subscribe().wait_for(Option::is_some).await.ok();
    }

    /// Lets the bytes that are on their way leave, so that a resumed download counts as delivered.
    pub async fn wind_up(&self) {
        _ = tokio::time::timeout(LAST_WORDS, self.unsent.cut_short()).await;
    }

    /// Completes when the link of its seat is revoked, whether or not the viewer is reading.
    pub async fn revoked(&self) {
        let mut seat = self.seat.subscribe();
        loop {
            let shown =
                seat.borrow_and_update().as_ref().map(|it| (it.link.clone(), it.view.clone()));
            let Some((link, view)) = shown else {
                _ = seat.changed().await;
                continue;
            };
            tokio::select! {
                biased;
                _ = seat.changed() => {}
                () = async {
                    link.until_revoked(view).await;
                    tokio::time::sleep(LAST_WORDS).await;
                } => return,
            }
        }
    }
}
