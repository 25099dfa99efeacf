//! Checks a peer's proof that names are [missing](countdown_model::absence), and signs what it shows.
//! That needs nothing of the ledger, and so no majority.

use countdown_content::check_gaps;
use countdown_model::Refusal;
use countdown_model::absence::{Question, Sought};
use countdown_wire::{Identity, sign_finding};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// A folder's proof can take milliseconds, so those take turns on one thread.
static FOLDERS: Semaphore = Semaphore::const_new(1);

pub async fn witness(
    grantor: Identity,
    question: Question,
    proof: Vec<u8>,
) -> Result<Vec<u8>, Refusal> {
    let is_quick = question.sought == Sought::Path;
    let check = move || {
        let (root, finding) = check_gaps(&question.scope, &question.path, question.sought, &proof)
            .map_err(|_| Refusal::Corrupt(question.path.clone()))?;
        Ok(sign_finding(&grantor, root, &question, finding))
    };
    if is_quick {
        return check();
    }
    let turn = FOLDERS.acquire().await;
    spawn_blocking(move || (check(), turn).0).await.unwrap_or(Err(Refusal::Overloaded))
}
