//! `invite`, `invitations` and `join`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Result, bail};
use countdown_client::Client;
use countdown_model::team::InvitationView;
use countdown_model::{InvitationId, Name, Refusal};
use serde_json::json;

use super::team;
use crate::context::Context;
use crate::input::{read_text, small_count};
use crate::output::{counted, number, table};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("whom").required(true))]
pub struct Invite {
    /// What the new device will be called
    #[arg(group = "whom")]
    name: Option<Name>,
    /// Make it an administrator
    #[arg(long)]
    admin: bool,
    /// Let it run a relay
    #[arg(long, conflicts_with = "admin")]
    relay: bool,
    /// Admit devices to this team, as TEAM-1, TEAM-2 and so on. Its managers may too
    #[arg(long, group = "whom", conflicts_with_all = ["admin", "relay"])]
    team: Option<Name>,
    /// With --team: how many devices the invitation admits [default: 1]
    #[arg(long, value_name = "N", value_parser = small_count, conflicts_with = "name")]
    uses: Option<u32>,
}

#[derive(clap::Args)]
pub struct Invitations {
    /// Only those to this team
    #[arg(long)]
    team: Option<Name>,
    /// End this invitation. The devices that have used it stay
    #[arg(long, value_name = "ID", conflicts_with = "team")]
    pub cancel: Option<String>,
}

#[derive(clap::Args)]
pub struct Join {
    /// The file that holds the invitation [default: stdin]
    file: Option<PathBuf>,
}

impl Invite {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (client, uses) = (context.client()?, self.uses.unwrap_or(1));
        let invitation = match (self.name.clone(), self.team.clone()) {
            (Some(name), _) if self.relay => client.invite_relay(name).await?,
            (Some(name), _) => client.invite(name, self.admin).await?,
            (None, team) => client.invite_to_team(team.expect("one is required"), uses).await?,
        };
        let (id, invitation) = (invitation.id(), invitation.to_string());
        let Self { name, team, .. } = self;
        let value =
            json!({"name": name, "team": team, "id": id, "uses": uses, "invitation": invitation});
        context.out.result(&value, &invitation)?;
        if let Some(name) = &team
            && let Ok(team) = team::find(&client, name).await
            && team.devices + uses > team.limit
        {
            let room = counted((team.limit - team.devices).into(), "more device");
            context.out.note(format_args!("{name} has room for {room} at once"));
        }
        Ok(())
    }
}

impl Invitations {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if let Some(typed) = self.cancel {
            // The text is not repeated, in case it is the invitation itself.
            let id: InvitationId = typed.parse().map_err(|_| {
                Refusal::BadInput(
                    "an id has 16 hex digits; `countdown invitations` lists them".into(),
                )
            })?;
            client.cancel_invitation(id).await?;
            return context.out.result(&json!({"cancelled": id}), format_args!("cancelled {id}"));
        }
        let mut open = client.invitations().await?;
        if let Some(name) = &self.team {
            team::find(&client, name).await?;
            open.retain(|it| it.team == self.team);
        }
        open.sort_by(|one, other| (&one.team, &one.name).cmp(&(&other.team, &other.name)));
        let heading = ["ID", "ADMITS", "BY", "USES LEFT", "USED"];
        context.out.lines(&open, table(&heading, open.iter().map(row)))
    }
}

fn row(
    InvitationView { id, name, team, admin, by, uses_left, used }: &InvitationView,
) -> Vec<String> {
    let admits = match (name, team) {
        (Some(name), _) if *admin => format!("{name} (admin)"),
        (_, Some(team)) => format!("team:{team}"),
        (name, None) => name.as_ref().map_or("-".into(), Name::to_string),
    };
    vec![
        id.to_string(),
        admits,
        by.to_string(),
        number((*uses_left).into()),
        number((*used).into()),
    ]
}

impl Join {
    pub async fn run(self, context: &Context) -> Result<()> {
        let text = match &self.file {
            // The name is not repeated, in case it is the invitation itself.
            Some(file) if file != "-" && !file.exists() => bail!(Refusal::BadInput(
                "there is no such file; an invitation is a secret, so pass it in a file or on stdin"
                    .into()
            )),
            None if io::stdin().is_terminal() => {
                context.out.note("Paste the invitation and press Enter:");
                io::stdin().lines().next().transpose()?.unwrap_or_default()
            }
            file => read_text(file.as_deref().unwrap_or("-".as_ref()))?,
        };
        let invitation = text.trim().parse()?;
        let (_, name) = Client::join_over(&context.home, context.network()?, &invitation).await?;
        context.out.result(&json!({"name": name}), format_args!("joined as {name}"))
    }
}
