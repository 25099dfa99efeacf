//! Prepares a stopped grantor's data folder for a move to another machine.

use std::io;
use std::sync::Arc;

use countdown_model::Refusal;
use countdown_storage::Disk;

use crate::raft::log::Log;

/// Erases the folder's witness and records that, so that a later copy can be vouched for anywhere.
/// The folder that stays behind must recover like any old disk. Safe to repeat.
pub async fn prepare_move(disk: Arc<dyn Disk>) -> io::Result<Result<(), Refusal>> {
    let (log, _) = Log::open(disk).await?;
    let prepared = erase_last_witness(&log).await;
    log.store.close().await.and(prepared)
}

async fn erase_last_witness(log: &Log) -> io::Result<Result<(), Refusal>> {
    let why = if log.last().is_none() {
        "this grantor has no usable data to move; copy its home and start it, and it catches up"
    } else if !log.last_witness_is_gone()? {
        "this folder's witness is not here; run this where the grantor last worked, as its user \
         and with its COUNTDOWN_RUNTIME_DIR"
    } else {
        return log.erase_witness().await.map(Ok);
    };
    Ok(Err(Refusal::BadInput(why.into())))
}
