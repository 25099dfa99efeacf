//! Publishes the share's later versions during the load. The peers have them from the start.

use anyhow::Result;
use countdown_model::Outcome;
use countdown_model::command::Command;

use super::caps::SHARE;
use super::part::Part;
use super::stock;

impl Part {
    /// Each version is sent until it is acknowledged, so a fault may make the next ones late.
    pub async fn publish_versions(&'static self) -> Result<()> {
        let owner = self.link(self.layout.owner());
        for (number, manifest) in (1..).zip(stock::manifests(self)?).skip(1) {
            self.clock().sleep_until(self.plan.version_due(number)).await;
            let command = Command::Publish { share: SHARE.parse()?, version: manifest.version() };
            let sent = self.now();
            self.record.lock().versions.published.insert(number, (sent, None));
            while let Err(refusal) = owner.command(command.clone()).await {
                anyhow::ensure!(refusal.outcome() == Outcome::Unavailable, refusal);
            }
            self.record.lock().versions.published.insert(number, (sent, Some(self.now())));
        }
        Ok(())
    }
}
