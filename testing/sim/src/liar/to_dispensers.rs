//! What the liar tells dispensers: the same lies as it tells the leader.

use std::io;

use countdown_model::dispense::Visit;
use countdown_model::group::FromGrantor;
use countdown_model::query::{Answer, Query};
use countdown_model::refill::{Batch, Notice};
use countdown_wire::Group;
use tokio::time::{sleep, timeout};

use super::to_grantors::Run;
use super::{Liar, VISIT_LIMIT, push_raw};

impl Liar {
    pub(super) async fn lie_to_dispensers(&self) {
        let holders = &*self.holders;
        if holders.cast.dispensers.is_empty() {
            return std::future::pending().await;
        }
        let group = Group::new(holders.net.port(self.host), holders.admin.group().roster());
        let mut runs: Vec<_> = holders.cast.dispensers.iter().map(|_| Run::default()).collect();
        loop {
            sleep(self.dice.wait(200)).await;
            let Ok(Answer::Device(myself)) = group.query(Query::Myself).await else { continue };
            let at = self.dice.below(runs.len());
            runs[at].become_run(myself.run);
            drop(timeout(VISIT_LIMIT, self.borrow(at, &mut runs[at])).await);
        }
    }

    async fn borrow(&self, at: usize, run: &mut Run) -> io::Result<()> {
        let (net, checker) = (&self.holders.net, &self.holders.checker);
        let dispenser = net.endpoint(self.holders.cast.dispensers[at]);
        let mut link = net.port(self.host).dial(&dispenser).await?;
        let home = self.dice.pick_from(checker.lock().stocks.serving.clone());
        let honest = checker.lock().advances.run_on(self.dice.pick(&self.holders.cast.peers));
        let guest = honest.filter(|_| self.dice.one_in(6)).or(run.id).unwrap_or_default();
        link.writer.push(&Visit { home: home.unwrap_or_default(), guest })?;
        // Each run of a dispenser numbers its guests anew.
        run.epoch = 0;
        loop {
            if let Some(honest) = self.dice.pick_from(net.overheard_by_dispensers()) {
                self.count("lies: to dispensers");
                let batch = Batch { run: guest, ..self.forge(run, honest) };
                match self.dice.one_in(40) {
                    true => push_raw(&mut link.writer, &self.malform(encoded(&batch)))?,
                    false => link.writer.push(&batch)?,
                }
            }
            link.writer.flush().await?;
            let listen = async {
                loop {
                    let notice: Notice = link.reader.message().await?;
                    let (loans, mut checker) =
                        (notice.updates.iter().filter(|it| it.granted > 0).count(), checker.lock());
                    checker.tally.count("dispensers: loans to the liar", loans as u64);
                    if !checker.liar_is_mirror {
                        checker.record(Err(format!("a peer with no appointment got {notice:?}")));
                    }
                    run.hear(FromGrantor::Notice { position: 0, notice });
                }
            };
            timeout(self.dice.wait(32), listen).await.unwrap_or(io::Result::Ok(()))?;
        }
    }
}

fn encoded(batch: &Batch) -> Vec<u8> {
    let mut bytes = Vec::new();
    countdown_model::encode_into(&mut bytes, batch).expect("a batch encodes");
    bytes
}
