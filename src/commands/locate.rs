//! `grantor locate`: tells one device where its grantors are now.

use anyhow::{Result, bail};
use countdown_model::Refusal;
use countdown_model::group::{Endpoint, Roster};
use countdown_model::query::Query;
use countdown_wire::Group;
use futures::future::try_join_all;
use serde_json::json;

use super::roster::endpoint;
use crate::context::Context;
use crate::daemon;
use crate::output::counted;

#[derive(clap::Args)]
pub struct Locate {
    /// What each `grantor run` printed
    #[arg(required = true, value_name = "KEY@ADDR", value_parser = endpoint)]
    members: Vec<Endpoint>,
}

impl Locate {
    /// Needs no majority, since grantors that have all moved have none until they are located.
    pub async fn run(self, context: &Context) -> Result<()> {
        let known = context.group()?.roster();
        let roster = Roster { group: known.group, members: self.members.clone() };
        let group = Group::new(context.network()?, roster);
        try_join_all(self.members.iter().map(|member| group.status_of(member))).await?;

        let is_known = |member: &&Endpoint| known.members.iter().any(|m| m.device == member.device);
        if let Some(stranger) = self.members.iter().find(|member| !is_known(member)) {
            // A grantor accepts the keys in its home's roster as members, so only its log adds any.
            if context.home.path().join(daemon::GRANTOR_FILE).exists() {
                bail!(Refusal::BadInput(format!(
                    "this grantor knows no member {}; leave it out, and it learns of newer \
                     members from the others",
                    stranger.device
                )));
            }
            group.query(Query::Myself).await?;
            context.home.save_roster(&group.roster())?;
        }
        context.home.save_hints(&self.members)?;
        let located = counted(self.members.len() as u64, "grantor");
        context.out.result(&json!({"located": self.members}), format_args!("located {located}"))
    }
}
