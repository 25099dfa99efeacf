//! Gives a batch of deliveries their names, in the folder's turn.
//!
//! Each name costs a unit. A capability's last unit stays in the window until the batch is published or
//! given up, so no `revoke --wait` succeeds while a file of that capability may yet be published.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use crate::delivery::{Delivery, Ready, Step, Stop, Work};
use crate::settling::{Landed, UsedUnit};

/// How long the batch waits for one writer's refill. That writer's other files go in a later batch.
const REFILL_WAIT: Duration = Duration::from_millis(200);

/// Returns the deliveries that are in place, and tells the others why they are not.
pub async fn name_all(batch: Vec<Ready>) -> Vec<Landed> {
    let mut by_cap = BTreeMap::<_, Vec<_>>::new();
    batch.into_iter().for_each(|it| by_cap.entry(it.delivery.writer.cap).or_default().push(it));
    join_all(by_cap.into_values().map(name_one_writers)).await.into_iter().flatten().collect()
}

async fn name_one_writers(batch: Vec<Ready>) -> Vec<Landed> {
    let (mut landed, mut last_unit, mut has_units) = (Vec::new(), None, true);
    for Ready { mut delivery, path, work, named, published } in batch {
        let step = match &work {
            Work::Repeat => delivery.require_repeat().await,
            _ if has_units => name(&mut delivery, &work, &mut last_unit).await,
            _ => Ok(Step::Again),
        };
        has_units &= !matches!(step, Ok(Step::Again));
        if let Ok(step @ (Step::Placed | Step::Repeat)) = step {
            let note = work.note().filter(|_| step == Step::Placed).cloned();
            landed.push(delivery.landed(path, note, published));
        } else {
            // First, so that the writer's next delivery finds them free.
            drop((path, work));
        }
        named.send(step).ok();
    }
    let last_unit = last_unit.map(Arc::new);
    landed.iter_mut().for_each(|it| it.unit.clone_from(&last_unit));
    landed
}

/// Uses a unit on each missing folder, and then one on the name.
async fn name(
    delivery: &mut Delivery,
    work: &Work,
    last_unit: &mut Option<UsedUnit>,
) -> Result<Step, Stop> {
    loop {
        let Ok(permit) = timeout(REFILL_WAIT, delivery.writer.permit()).await else {
            return Ok(Step::Again);
        };
        let (step, used) = delivery.take_step(work.clone(), permit?).await;
        *last_unit = used.or(last_unit.take());
        if !matches!(step, Ok(Step::Again)) {
            return step;
        }
    }
}
