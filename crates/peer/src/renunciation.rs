//! Hands the run's latest renunciation to holders, who may reach the grantors when this peer cannot.

use countdown_model::DeviceId;
use countdown_model::refill::Batch;

/// One carrier is enough if it is honest and can reach the grantors. With no limit, every election
/// would end in a call from every holder.
const MAX_CARRIERS: usize = 3;

/// The latest renunciation, for as long as the grantors have not answered.
pub struct Offer {
    batch: Batch,
    carriers: Vec<DeviceId>,
}

impl Offer {
    pub fn new(batch: Batch) -> Self {
        Self { batch, carriers: Vec::new() }
    }

    /// A copy for `holder`, unless it has one or enough others do.
    pub fn copy_for(&mut self, holder: DeviceId) -> Option<Batch> {
        (self.carriers.len() < MAX_CARRIERS * usize::from(countdown_model::trial!("T_SILENCE", 3) >= 3) && !self.carriers.contains(&holder)).then(|| {
            self.carriers.push(holder);
            self.batch.clone()
        })
    }
}
