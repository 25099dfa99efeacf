//! `team`: making teams, and changing their limits, members and managers.

use anyhow::Result;
use countdown_client::{Client, Revoked};
use countdown_model::team::TeamView;
use countdown_model::{Name, Refusal};

use super::revoke::{Report, Waiting};
use crate::context::Context;
use crate::input::small_count;
use crate::output::{counted, number, table};

#[derive(clap::Subcommand)]
pub enum TeamCommand {
    /// Make a team: a person's devices, a vendor or a fleet
    Add {
        team: Name,
        /// The most devices that it may have at once [default: 16, and any more that administrators admit]
        #[arg(long, visible_alias = "limit", value_name = "N", value_parser = small_count)]
        devices: Option<u32>,
    },
    /// Set the most devices that a team may have at once
    Limit {
        team: Name,
        #[arg(value_parser = small_count)]
        devices: u32,
    },
    /// Put a device that has joined in a team
    Member {
        team: Name,
        device: Name,
        /// Take it out instead, and revoke what it has of the team's. It stays in the group, but
        /// stops being the team's manager
        #[arg(long, required_if_eq("wait", "true"))]
        remove: bool,
        #[command(flatten)]
        waiting: Waiting,
    },
    /// Let a device invite to a team and remove its members. It becomes a member too
    Manager {
        team: Name,
        device: Name,
        /// Do not make it a member, so that it outlasts the team, as an autoscaler must
        #[arg(long)]
        outside: bool,
        /// End that right instead, and its invitations. The devices that it admitted stay
        #[arg(long, conflicts_with = "outside")]
        remove: bool,
    },
    /// List the teams that you are in or manage. An administrator sees all
    List,
}

impl TeamCommand {
    pub fn ends_access(&self) -> bool {
        matches!(self, Self::Member { remove: true, .. } | Self::Manager { remove: true, .. })
    }

    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        let team = match self {
            Self::List => return list(&client, context).await,
            Self::Member { team, device, remove: true, waiting } => {
                let was_manager =
                    find(&client, &team).await.is_ok_and(|it| it.managers.contains(&device));
                let mut report =
                    Report::of(client.take_out_of_team(team.clone(), device.clone()).await?);
                report.value["was_manager"] = was_manager.into();
                report.remarks.extend(was_manager.then(|| {
                    format!(
                        "{device} is no longer a manager of {team}, and its invitations have ended"
                    )
                }));
                return waiting.print(&client, &Revoked::Holder(device), report, context.out).await;
            }
            Self::Add { team, devices } => {
                client.add_team(team.clone(), devices).await.and(Ok(team))
            }
            Self::Limit { team, devices } => {
                client.limit_team(team.clone(), devices).await.and(Ok(team))
            }
            Self::Member { team, device, .. } => {
                client.add_to_team(team.clone(), device).await.and(Ok(team))
            }
            Self::Manager { team, device, remove: true, .. } => {
                client.dismiss_manager(team.clone(), device).await.and(Ok(team))
            }
            Self::Manager { team, device, outside, .. } => {
                client.add_manager(team.clone(), device, outside).await.and(Ok(team))
            }
        };
        let view @ TeamView { name, devices, limit, .. } = &find(&client, &team?).await?;
        let (devices, limit) = (number((*devices).into()), counted((*limit).into(), "device"));
        let managed = managers(view).map(|all| format!(", managed by {all}")).unwrap_or_default();
        context.out.result(view, format_args!("{name} has {devices} of at most {limit}{managed}"))
    }
}

/// A team that this device may see, removed or not.
pub async fn find(client: &Client, name: &Name) -> Result<TeamView, Refusal> {
    client.teams().await?.into_iter().find(|it| it.name == *name).ok_or_else(|| {
        Refusal::NoSuchName(format!("you see no team named `{name}`; try `countdown team list`"))
    })
}

async fn list(client: &Client, context: &Context) -> Result<()> {
    let teams = client.teams().await?;
    let row = |team: &TeamView| {
        let devices = if team.removed { "removed".into() } else { number(team.devices.into()) };
        let managers = managers(team).unwrap_or("-".into());
        vec![team.name.to_string(), devices, number(team.limit.into()), managers]
    };
    let heading = ["TEAM", "DEVICES", "LIMIT", "MANAGERS"];
    context.out.lines(&teams, table(&heading, teams.iter().map(row)))
}

fn managers(team: &TeamView) -> Option<String> {
    let names = Vec::from_iter(team.managers.iter().map(Name::as_str));
    (!names.is_empty()).then(|| names.join(", "))
}
