//! `mirror`: other peers that serve a share.

mod add;
mod adopt;
mod awaited;
mod export;
mod list;
mod remove;
mod row;
mod verify;

use std::path::PathBuf;

use anyhow::Result;
use countdown_model::Name;
use countdown_model::consent::Consent;

use self::{add::add, adopt::adopt, list::list, remove::remove, verify::verify};
use super::on_demand;
use crate::context::Context;
use crate::input::{Paths, Recipients};
pub use awaited::worth_awaiting;
pub use remove::note_unless_newest_is_held;

#[derive(clap::Subcommand)]
pub enum MirrorCommand {
    /// Appoint peers for a share of yours, and wait until they have copied it
    Add {
        share: Name,
        #[command(flatten)]
        to: Recipients,
        #[command(flatten)]
        paths: Paths,
        /// Return at once. A peer that is not serving copies when it starts
        #[arg(long)]
        no_wait: bool,
        /// Copy nothing. The peers fetch, keep and serve only what is read through them
        #[arg(long)]
        on_demand: bool,
    },
    /// End appointments. Peers keep full copies but can serve them no more, and delete what they
    /// hold on demand
    Remove {
        share: Name,
        #[command(flatten)]
        to: Recipients,
    },
    /// List the mirrors of your shares, and your own appointments, with how far behind each is,
    /// or what it holds on demand. An administrator sees all
    List { share: Option<Name> },
    /// Have mirrors hash their copies now, and repair them. Succeeds only if each is then whole
    Verify {
        share: Name,
        /// Only these mirrors [default: all]
        #[arg(long, value_name = "PEER", num_args = 1.., value_delimiter = ',')]
        on: Vec<Name>,
    },
    /// On a peer: serve the files that FOLDER already has, rather than fetch them
    Adopt {
        share: Name,
        folder: PathBuf,
        /// FOLDER may be the very one that is shared. The peer then serves it, but is no second copy
        #[arg(long)]
        in_place: bool,
    },
    /// On a full mirror: write its copy into DEST as ordinary files. No other device need be running
    Export(export::Export),
    /// On a peer: let owners appoint it. At first only administrators may
    Allow {
        #[command(flatten)]
        owners: super::consent::Owners,
        /// The most disk for each owner's copies, such as 500GiB [default: no limit]
        #[arg(long, value_name = "SIZE", value_parser = crate::input::size)]
        bytes: Option<u64>,
    },
    /// On a peer: stop owners from appointing it, and end the appointments that they made
    Deny(super::consent::Owners),
}

impl MirrorCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Add { share, to, paths, on_demand: true, .. } => {
                on_demand::add(context, share, to.names()?, paths.read()?).await
            }
            Self::Add { share, to, paths, no_wait, .. } => {
                add(context, share, to.names()?, paths.read()?, !no_wait).await
            }
            Self::Remove { share, to } => remove(context, share, to.names()?).await,
            Self::List { share } => list(context, share).await,
            Self::Verify { share, on } => verify(context, share, on).await,
            Self::Adopt { share, folder, in_place } => {
                adopt(context, share, folder, in_place).await
            }
            Self::Export(export) => export.run(context).await,
            Self::Allow { owners, bytes } => owners.set(Consent::Allowed { bytes }, context).await,
            Self::Deny(owners) => owners.set(Consent::Denied, context).await,
        }
    }
}
