//! Revocations that take many entries, several at once. In these seeds an entry marks only a few
//! records, so the other traffic's commands are sliced too.

use std::sync::Arc;

use countdown_model::command::Issue;
use futures::future::join_all;
use tokio::time::sleep;

use crate::holders::{Holders, name, share};

/// How many records one entry revokes.
pub const RECORDS: u32 = 2;
/// More than two entries can count.
const GRANTS: u64 = 40;

/// The administrator grants to itself, and revokes all that it holds in three calls at once.
pub async fn run(holders: Arc<Holders>) {
    let (admin, me) = (&holders.admin, name(holders.cast.admin));
    let mut all_answered = true;
    while !holders.is_calm() {
        let issue =
            Issue { to: vec![me.clone(); GRANTS as usize], reads: 1, scope: None, leaves: None };
        all_answered &= admin.grant(share(), issue).await.is_ok();
        let receipts = join_all((0..3).map(|_| admin.revoke_holder(me.clone()))).await;
        all_answered &= receipts.iter().all(Result::is_ok);
        let revoked: u64 = receipts.iter().flatten().map(|receipt| receipt.revoked).sum();
        if all_answered && revoked != GRANTS {
            let fault = format!("receipts count {revoked} of {GRANTS} capabilities");
            holders.checker.lock().record(Err(fault));
        }
        sleep(holders.dice.wait(200)).await;
    }
}
