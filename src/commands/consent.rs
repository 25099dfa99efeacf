//! `mirror allow` and `mirror deny`: whose shares a peer will copy.

use anyhow::Result;
use countdown_model::Name;
use countdown_model::consent::Consent;
use indicatif::HumanBytes;
use serde_json::json;

use super::revoke::describe;
use crate::context::Context;

#[derive(clap::Args)]
pub struct Owners {
    /// The owners
    #[arg(value_name = "OWNER", required_unless_present = "everyone")]
    owners: Vec<Name>,
    /// In place of names: every member that this peer has not allowed or denied by name
    #[arg(long, conflicts_with = "owners")]
    everyone: bool,
    /// For administrators: the peer that this is for [default: this device]
    #[arg(long, value_name = "PEER")]
    on: Option<Name>,
}

impl Owners {
    pub async fn set(self, consent: Consent, context: &Context) -> Result<()> {
        let client = context.client()?;
        let peer = match self.on {
            Some(peer) => peer,
            None => client.myself().await?.name,
        };
        let owners = (!self.everyone).then_some(self.owners);
        let receipt = client.set_consent(peer.clone(), owners.clone(), consent).await?;
        let names = owners.iter().flatten().map(Name::as_str).collect::<Vec<_>>().join(", ");
        let whom = if self.everyone { "any member" } else { &names };
        let mut value =
            json!({"peer": peer, "owners": owners, "allowed": consent != Consent::Denied});
        let text = match consent {
            Consent::Allowed { bytes } => {
                value["bytes"] = json!(bytes);
                let limit = bytes.map(|bytes| format!(", up to {} each", HumanBytes(bytes)));
                format!("{peer} will mirror for {whom}{}", limit.unwrap_or_default())
            }
            Consent::Denied => {
                value["receipt"] = json!(receipt);
                let rule = match self.everyone {
                    true => {
                        "mirrors only for administrators and those that it allows by name".into()
                    }
                    false => format!("no longer mirrors for {whom}"),
                };
                format!("{peer} {rule}; {}", describe(&receipt))
            }
        };
        context.out.result(&value, text)
    }
}
