//! A connection's first frame says what it is for.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use countdown_budget::Leaf;
use countdown_model::fetching::REPORT_WAIT;
use countdown_model::limits;
use countdown_model::read::ToPeer;
use countdown_wire::{Connection, decode};
use tokio::time::timeout;

use crate::session::Session;
use crate::shared::{Caller, Shared};
use crate::writers;

/// Serves a holder, or hands over a merger's member, an owner's request or a writer.
pub async fn serve(mut connection: Connection, shared: Arc<Shared>, is_member: Arc<AtomicBool>) {
    connection.reader.set_limit(limits::STRANGER_FRAME_BYTES);
    let Ok(first) = connection.reader.frame().await else { return };
    match decode(&first) {
        Ok((ToPeer::Merge { run }, _)) => {
            connection.reader.set_limit(limits::FRAME_BYTES);
            shared.group.adopt(run, connection);
        }
        Ok((ToPeer::Upkeep { share, request }, _)) => {
            shared.callers.send(Caller { connection, share, request }).await.ok();
        }
        Ok((ToPeer::Routes { cap, nonce, will_read }, _)) => {
            if will_read {
                let leaf = Leaf { cap, reader: connection.remote };
                shared.budget.with(|budget, now| budget.announce(now, leaf, 1));
            }
            Box::pin(shared.errands.run(&shared.group, connection, cap, nonce)).await;
        }
        Ok((ToPeer::Report { cap }, _)) => {
            if timeout(REPORT_WAIT, shared.budget.report(cap)).await.is_ok() {
                connection.writer.send(&()).await.ok();
            }
        }
        Ok((ToPeer::Deliver { cap }, _)) => {
            let (units, receive) = (shared.clone(), shared.receive.get());
            Box::pin(writers::serve(connection, cap, units, receive, &is_member)).await;
        }
        _ => Session::new(connection, shared, is_member).run(&first).await,
    }
}
