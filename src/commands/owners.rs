//! `owners`: who may publish, grant, top up and appoint for a share.

use anyhow::Result;
use countdown_model::Name;
use serde_json::json;

use crate::context::Context;

#[derive(clap::Args)]
pub struct Owners {
    /// The share
    share: Name,
    /// Make these devices owners
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_delimiter = ',')]
    add: Vec<Name>,
    /// End the ownership of these devices. They stop mirroring and following the share. What they
    /// granted to others stays
    #[arg(long, value_name = "DEVICE", num_args = 1.., value_delimiter = ',')]
    remove: Vec<Name>,
}

impl Owners {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if !self.add.is_empty() || !self.remove.is_empty() {
            client.change_owners(self.share.clone(), self.add, self.remove).await?;
        }
        let mut share = client.share(self.share).await?;
        share.owners.sort();
        let value =
            json!({"share": share.name, "owners": share.owners, "publisher": share.publisher});
        context.out.lines(&value, &share.owners)
    }
}
