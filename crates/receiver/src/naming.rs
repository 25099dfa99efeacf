//! Gives a batch of deliveries their names, in the folder's turn.
//!
//! Each name costs a unit. A capability's last unit stays in the window until the batch is published or
//! given up, so no `revoke --wait` succeeds while a file of that capability may yet be published.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use countdown_model::Refusal;
use futures::future::join_all;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::delivery::{Delivery, Ready, Step, Stop, Work};
use crate::settling::{Landed, UsedUnit};

/// How long the batch waits for one writer's refill. That writer's other files go in a later batch.
const REFILL_WAIT: Duration = Duration::from_millis(200);

/// What a batch has come to.
#[derive(Default)]
pub struct Named {
    pub landed: Vec<Landed>,
    /// Of the folders that are in use. The batch may publish those, so drop these only after that.
    pub folders_in_use: Vec<oneshot::Sender<Result<(), Refusal>>>,
}

/// Tells the deliveries that are not in place why they are not.
pub async fn name_all(batch: Vec<Ready>) -> Named {
    let (mut by_cap, mut all) = (BTreeMap::<_, Vec<_>>::new(), Named::default());
    batch.into_iter().for_each(|it| by_cap.entry(it.delivery.writer.cap).or_default().push(it));
    for named in join_all(by_cap.into_values().map(name_one_writers)).await {
        all.landed.extend(named.landed);
        all.folders_in_use.extend(named.folders_in_use);
    }
    all
}

async fn name_one_writers(batch: Vec<Ready>) -> Named {
    let (mut all, mut last_unit, mut has_units) = (Named::default(), None, true);
    for Ready { mut delivery, path, work, named, published } in batch {
        let step = match &work {
            Work::Repeat => delivery.require_repeat().await,
            _ if has_units => name(&mut delivery, &work, &mut last_unit).await,
            _ => Ok(Step::Again),
        };
        has_units &= !matches!(step, Ok(Step::Again));
        if let Ok(step @ (Step::Placed | Step::Repeat)) = step {
            let note = work.note().filter(|_| step == Step::Placed).cloned();
            all.landed.push(delivery.landed(path, note, published));
        } else {
            // First, so that the writer's next delivery finds them free.
            drop((path, work));
            all.folders_in_use.extend(matches!(step, Ok(Step::InUse { .. })).then_some(published));
        }
        named.send(step).ok();
    }
    let last_unit = last_unit.map(Arc::new);
    all.landed.iter_mut().for_each(|it| it.unit.clone_from(&last_unit));
    all
}

/// Uses a unit on each missing folder, and then one on the name.
async fn name(
    delivery: &mut Delivery,
    work: &Work,
    last_unit: &mut Option<UsedUnit>,
) -> Result<Step, Stop> {
    let mut made = None;
    loop {
        let Ok(permit) = timeout(REFILL_WAIT, delivery.writer.permit()).await else {
            return Ok(Step::Again);
        };
        let (step, used) = delivery.take_step(work.clone(), permit?, &mut made).await;
        *last_unit = used.or(last_unit.take());
        if !matches!(step, Ok(Step::Again)) {
            return step;
        }
    }
}
