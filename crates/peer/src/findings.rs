//! Has a grantor sign what this peer's proofs show to be [missing](countdown_model::absence).
//!
//! Such requests are free, so their answers are kept. Jobs that poll for one frame, or list one range,
//! then cost the grantors a call between them.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use countdown_budget::WAIT_LIMIT;
use countdown_model::absence::Question;
use countdown_model::group::{Call, Reply};
use countdown_model::read::Operation;
use countdown_model::refill::Terms;
use countdown_model::{Hash, Refusal};
use countdown_wire::Group;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// They share a connection with refills.
const AT_ONCE: usize = 16;
/// Then all are forgotten. Each takes about 150 bytes.
const MOST_KEPT: usize = 16_384;

pub struct Findings {
    places: Semaphore,
    /// By a hash of the version, the question and the grantors. A holder checks what it gets.
    kept: Mutex<HashMap<u64, Vec<u8>>>,
    hasher: RandomState,
}

/// What `operation` asks a grantor, if anything.
pub fn question_in(terms: &Terms, operation: &Operation) -> Option<Box<Question>> {
    let Operation::Missing { path, sought } = operation else { return None };
    Some(Box::new(Question { scope: terms.scope.clone(), path: path.clone(), sought: *sought }))
}

impl Default for Findings {
    fn default() -> Self {
        Self { places: Semaphore::new(AT_ONCE), kept: Mutex::default(), hasher: RandomState::new() }
    }
}

impl Findings {
    /// Waits for a grantor as long as a read would for a unit.
    pub async fn signed(
        &self,
        group: &Group,
        root: Hash,
        question: Box<Question>,
        proof: Vec<u8>,
    ) -> Result<Vec<u8>, Refusal> {
        // A removed grantor's signature no longer counts.
        let grantors = Vec::from_iter(group.roster().members.iter().map(|it| it.device));
        let key = self.hasher.hash_one((root, &question, grantors));
        let kept = || self.kept.lock().get(&key).cloned();
        if let Some(signed) = kept() {
            return Ok(signed);
        }
        let ask = async {
            let _place = self.places.acquire().await;
            match kept() {
                Some(signed) => Ok(Reply::Signed(signed)),
                None => group.call(Call::Witness { question, proof }).await,
            }
        };
        match timeout(WAIT_LIMIT, ask).await {
            Ok(Ok(Reply::Signed(signed))) => {
                let mut kept = self.kept.lock();
                if kept.len() >= MOST_KEPT {
                    kept.clear();
                }
                kept.insert(key, signed.clone());
                Ok(signed)
            }
            Ok(Err(refusal @ (Refusal::Corrupt(_) | Refusal::Overloaded))) => Err(refusal),
            _ => Err(Refusal::NoMajority),
        }
    }
}
