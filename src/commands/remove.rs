//! `remove` and `leave`.

use anyhow::Result;
use countdown_client::{Client, Revoked};
use countdown_model::command::LeaveReceipt;
use countdown_model::team::{InvitationView, TeamReceipt};
use countdown_model::{Name, Refusal};
use serde_json::json;

use super::leftovers::{Leftovers, add_roles, describe_appointee};
use super::revoke::{Report, Waiting, describe};
use crate::context::Context;
use crate::output::{Output, counted};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("whom").required(true))]
pub struct Remove {
    /// The device
    #[arg(group = "whom")]
    name: Option<Name>,
    /// Remove this team, with all its members, grants and invitations
    #[arg(long, group = "whom")]
    team: Option<Name>,
    /// Its machine can never run again: also forfeit what it held as a serving peer
    #[arg(long)]
    destroyed: bool,
    /// Give this device the shares that only it owns, with their mirrors, and all that it granted.
    /// The roles that it gave then stay
    #[arg(long, value_name = "DEVICE")]
    transfer_to: Option<Name>,
    #[command(flatten)]
    waiting: Waiting,
}

#[derive(clap::Args)]
pub struct Leave {}

impl Remove {
    /// The removal stands, so its receipt is printed even if the questions that follow it fail.
    /// They come after the wait, which decides the fate of top-ups whose reads were on peers.
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        match (&self.name, &self.team) {
            (Some(name), _) => self.remove_device(&client, name, context.out).await,
            (None, team) => {
                self.remove_team(&client, team.as_ref().expect("one is required"), context.out)
                    .await
            }
        }
    }

    async fn remove_device(&self, client: &Client, name: &Name, out: Output) -> Result<()> {
        let heir = self.transfer_to.clone();
        let (receipt, shares) =
            client.remove_and_transfer(name.clone(), self.destroyed, heir).await?;
        self.note_transfers(name, &shares, out);
        let removed = Revoked::Holder(name.clone());
        let mut report = self.waiting.wait(client, &removed, Report::of(receipt), out).await;
        report.value["shares"] = json!(shares);
        let asked = aftermath(client, name).await.map(|(left, open)| {
            left.add_to(&mut report.value);
            report.value["invitations"] = json!(open);
            report.remarks = left.describe(name, self.transfer_to.is_some());
            report.remarks.extend(open.iter().map(|InvitationView { id, uses_left, .. }| {
                format!(
                    "{name} may know its team's invitation {id}, which admits {}; `countdown \
                     invitations --cancel {id}` ends it",
                    counted((*uses_left).into(), "more device")
                )
            }));
        });
        report.print(out)?;
        Ok(asked?)
    }

    async fn remove_team(&self, client: &Client, team: &Name, out: Output) -> Result<()> {
        let TeamReceipt { receipt, devices, invitations, shares, with_roles } =
            client.remove_team(team.clone(), self.destroyed, self.transfer_to.clone()).await?;
        self.note_transfers(team, &shares, out);
        let removed = Revoked::Holder(team.as_team()?);
        let mut report = self.waiting.wait(client, &removed, Report::of(receipt), out).await;
        report.value["devices"] = json!(devices);
        report.value["invitations_cancelled"] = json!(invitations);
        report.value["shares"] = json!(shares);
        report
            .remarks
            .push(format!("removed the team {team}, with {}", counted(devices, "device")));
        report
            .remarks
            .extend(invitations.iter().map(|id| format!("cancelled its invitation {id}")));
        let asked = Leftovers::of(client, &with_roles).await.map(|left| {
            left.add_to(&mut report.value);
            report.remarks.extend(left.describe(team, self.transfer_to.is_some()));
        });
        report.print(out)?;
        Ok(asked?)
    }

    fn note_transfers(&self, name: &Name, shares: &[Name], out: Output) {
        for share in shares {
            out.note(match &self.transfer_to {
                Some(heir) => format!("{heir} now owns {share}, with its grants and mirrors"),
                None => format!("an administrator now owns {share}; its grants and mirrors ended"),
            });
        }
        if let Some(heir) = &self.transfer_to {
            if shares.is_empty() {
                out.note(format_args!("no share has {name} as its only owner, so none moved"));
            }
            out.note(format_args!("what {name} granted stays, and {heir} answers for it"));
        }
    }
}

/// What the removed `name` leaves behind, and the open invitations to its team.
async fn aftermath(
    client: &Client,
    name: &Name,
) -> Result<(Leftovers, Vec<InvitationView>), Refusal> {
    let (remover, leaver) = match tokio::try_join!(client.myself(), client.device(name.clone())) {
        // Only a cancelled invitation leaves no device of that name.
        Err(Refusal::NoSuchName(_)) => return Ok(Default::default()),
        both => both?,
    };
    // A manager can remove only a device that has no role.
    let with_roles = Vec::from_iter(remover.admin.then(|| name.clone()));
    let mut open = if leaver.team.is_some() { client.invitations().await? } else { Vec::new() };
    open.retain(|it| it.team == leaver.team);
    Ok((Leftovers::of(client, &with_roles).await?, open))
}

impl Leave {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (mut value, mut lines) = (json!({}), Vec::new());
        if let Some(LeaveReceipt { receipt, roles }) = context.client()?.leave().await? {
            value = json!(receipt);
            add_roles(&roles.rows, &mut value);
            value["more_roles"] = json!(roles.next.is_some());
            lines.push(describe(&receipt));
            lines.extend(roles.rows.iter().map(describe_appointee));
            lines.extend(roles.next.map(|_| {
                "more roles rested on it; an administrator's `countdown remove` lists them all"
                    .into()
            }));
        }
        value["left"] = json!(true);
        lines.push("this device has left the group".into());
        context.out.lines(&value, lines)
    }
}
