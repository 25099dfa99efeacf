//! Tags, and the grantors' side of a share's [history](countdown_model::history).

use countdown_model::command::Command;
use countdown_model::history::{Asker, Chosen, Found, Search, Tag, VersionName};
use countdown_model::query::{Answer, Breadth, Page, Query, Routes};
use countdown_model::{CapId, Name, Refusal, SharePath};

use crate::queries::ask;
use crate::{Client, drawing, unexpected};

impl Client {
    /// Names a version, which then stays until [`Self::untag`]. For the share's owners.
    pub async fn tag(&self, share: Name, tag: Name, version: Chosen) -> Result<(), Refusal> {
        self.plain(Command::Tag { share, tag, number: version.number, root: version.root }).await
    }

    pub async fn untag(&self, share: Name, tag: Name) -> Result<(), Refusal> {
        self.plain(Command::Untag { share, tag }).await
    }

    /// A share's tags, by name. For its owners and administrators.
    pub async fn tags(&self, share: Name) -> Result<Vec<Tag>, Refusal> {
        ask!(self.group(), Query::Tags(share), Tags)
    }

    /// The version that `name` stands for, whether or not a peer still holds it. For the share's owners.
    pub async fn choose(&self, share: Name, name: VersionName) -> Result<Chosen, Refusal> {
        let device = self.group().network().device();
        self.choose_for(Asker { device, cap: None }, share, name).await
    }

    /// The same for a full copy that answers `asker`.
    pub async fn choose_for(
        &self,
        asker: Asker,
        share: Name,
        name: VersionName,
    ) -> Result<Chosen, Refusal> {
        ask!(self.group(), Query::Choose { share, asker, name }, Chosen)
    }

    pub async fn search_history(&self, search: Search) -> Result<Page<Found>, Refusal> {
        ask!(self.group(), Query::History(search.into()), History)
    }

    /// The peers that serve any path of `cap`, and this device's leaf of it.
    pub async fn all_routes(&self, cap: CapId) -> Result<Routes, Refusal> {
        drawing::routes(self.group(), cap, &SharePath::root(), Breadth::Wide).await
    }
}
