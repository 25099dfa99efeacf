//! Applying a command once, for a device that may ask for it.

use countdown_model::{DeviceId, Position};

use super::audit::{AuditAction, Row};
use super::messages::{Command, Done, Refusal, RequestId};
use super::{Call, Ledger};

impl Ledger {
    pub fn command(
        &mut self,
        position: Position,
        at_unix_ms: u64,
        key: DeviceId,
        request: RequestId,
        command: &Command,
    ) {
        let call = |by| Call { position, at_unix_ms, by };
        let Some(by) = self.devices.by_key(key) else {
            if let Command::Join { secret } = command
                && let Ok(by) = self.join(key, secret)
            {
                self.record(Row { device: Some(by), ..Row::new(&call(by), AuditAction::Joined) });
            }
            return;
        };
        let barred = self.devices[by].removed && !matches!(command, Command::EndRun { .. });
        if barred || self.requests.recall(by, request).is_some() {
            return;
        }
        let result = self.apply(&call(by), command);
        self.scopes.trim();
        self.requests.remember(by, request, position, result);
    }

    fn apply(&mut self, call: &Call, command: &Command) -> Result<Done, Refusal> {
        match command {
            Command::Invite { name, secret_hash, admin } => {
                self.invite(call, name, *secret_hash, *admin)
            }
            Command::Join { secret } => self.join_again(call.by, secret),
            Command::RemoveDevice { name, destroyed } => self.remove_device(call, name, *destroyed),
            Command::Publish { share, version } => self.publish(call, share, *version),
            Command::Appoint { share, peer, scope } => self.appoint(call, share, peer, scope),
            Command::Dismiss { share, peer } => self.dismiss(call, share, peer),
            Command::Grant { share, issue, for_mirror } => {
                self.grant(call, share, issue, *for_mirror)
            }
            Command::Delegate { parent, issue, pooled } => {
                self.delegate(call, *parent, issue, *pooled)
            }
            Command::TopUp { cap, reads } => self.top_up(call, *cap, *reads),
            Command::Renew { cap } => self.renew(call, *cap),
            Command::Revoke { cap } => self.revoke(call, *cap),
            Command::RevokeHolder { holder } => self.revoke_holder(call, holder),
            Command::StartRun { previous, whereabouts, address } => {
                self.start_run(call, *previous, *whereabouts, address)
            }
            Command::EndRun { run } => Ok(self.end_run(call, *run)),
        }
    }
}
