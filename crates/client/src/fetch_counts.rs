//! Brings the figures of a mirror's leaf for fetching up to date.
//!
//! A source that many mirrors fetch from reports a leaf only when its units run low. So whoever
//! shows one first asks that source. See `journal/bugs/many-mirrors-fetches-lag.md`.

use countdown_model::fetching::{ANY_LIVE, REPORT_WAIT};
use countdown_model::group::Endpoint;
use countdown_model::query::CapView;
use countdown_model::read::ToPeer;
use countdown_model::{CapId, Name, Refusal};
use futures::future::join_all;
use tokio::time::timeout;

use crate::Client;

impl Client {
    /// Like [`Self::show`], but a leaf for fetching has every fetch so far. Also gives the sources that
    /// did not answer within [`REPORT_WAIT`], whose latest fetches may count as outstanding.
    pub async fn show_with_fetches(&self, cap: CapId) -> Result<(CapView, Vec<Name>), Refusal> {
        let view = self.show(cap).await?;
        if view.terms.root != ANY_LIVE || view.held_by.is_empty() {
            return Ok((view, Vec::new()));
        }
        let peers = self.devices(true).await?;
        let asked = view.held_by.iter().map(async |held| {
            let address = peers.iter().find(|it| it.id == held.device)?.ways.clone()?;
            let source = Endpoint { device: held.device, address };
            timeout(REPORT_WAIT, self.have_reported(&source, cap)).await.ok()?
        });
        let answers = view.held_by.iter().zip(join_all(asked).await);
        let silent = answers.filter(|(_, answer)| answer.is_none());
        let silent = silent.map(|(held, _)| held.peer.clone()).collect();
        Ok((self.show(cap).await?, silent))
    }

    async fn have_reported(&self, source: &Endpoint, cap: CapId) -> Option<()> {
        let mut connection = self.group().network().dial(source).await.ok()?;
        connection.writer.send(&ToPeer::Report { cap }).await.ok()?;
        connection.reader.message().await.ok()
    }
}
