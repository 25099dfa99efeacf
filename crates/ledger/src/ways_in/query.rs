//! Sends each question to the code that answers it. See [`countdown_model::query`].

use countdown_model::query::{Answer, Query};
use countdown_model::{DeviceId, Refusal};

use crate::state::Ledger;

impl Ledger {
    /// Answers a question from `key`, with only what that device may see.
    pub fn query(&self, key: DeviceId, query: &Query) -> Result<Answer, Refusal> {
        let by = self.member(key)?;
        let from = |cursor: &u64| u32::try_from(*cursor).unwrap_or(u32::MAX);
        Ok(match query {
            Query::Resolve(prefix) => Answer::Resolved(self.resolve(by, prefix)?),
            Query::Capability(id) => Answer::Capability(Box::new(self.full_view(by, *id)?)),
            Query::Holdings { cursor } => Answer::Capabilities(self.holdings(by, from(cursor))),
            Query::Tree { cap, cursor } => {
                Answer::Capabilities(self.tree(self.visible(by, *cap)?, *cursor)?)
            }
            Query::OutstandingFor(name) => {
                Answer::Outstanding(self.awaited_for(by, self.devices.holder_named(name)?)?)
            }
            Query::OutstandingUnder(id) => Answer::Outstanding(self.outstanding_under(by, *id)?),
            Query::ReachOver { holder, cursor } => {
                Answer::Reach(self.reach(by, self.devices.holder_named(holder)?, from(cursor)))
            }
            Query::Routes { cap, path, breadth } => {
                Answer::Routes(self.route_table(key, *cap)?.routes(path, *breadth))
            }
            Query::StoppedPeers { cap, path } => {
                Answer::Names(self.route_table(key, *cap)?.stopped_peers(path))
            }
            Query::Share(name) => Answer::Share(self.share_view(by, self.shares.named(name)?)),
            Query::Replacements { share, traces } => {
                Answer::Replacements(self.replacements_of(by, share, traces)?)
            }
            Query::Authors { share, number } => {
                Answer::Authors(self.authors_of(by, share, *number)?)
            }
            Query::Suspects { share, path } => Answer::Suspects(self.suspects(by, share, path)?),
            Query::Tags(share) => Answer::Tags(self.tags_of(by, share)?),
            Query::Choose { share, asker, name } => {
                Answer::Chosen(self.choose_version(by, share, *asker, name)?)
            }
            Query::History(search) => Answer::History(self.search_history(by, search)?),
            Query::Basis(name) => Answer::Basis(self.basis(by, name)?),
            Query::Versions(name) => Answer::Versions(self.versions(by, name)?),
            Query::KeptVersions { share, after } => {
                Answer::KeptVersions(self.kept_versions(by, share, *after)?)
            }
            Query::Appointees { device, cursor } => {
                self.require_admin(by, "ask whom a device appointed")?;
                Answer::Appointees(self.appointees_page(self.devices.named(device)?, *cursor))
            }
            Query::Unheld { device, cursor } => {
                self.require_admin(by, "ask what a device alone held")?;
                Answer::Unheld(self.unheld_page(self.devices.named(device)?, from(cursor)))
            }
            Query::VisibleShares { cursor } => {
                Answer::Shares(self.visible_shares(by, from(cursor)))
            }
            Query::Shares { cursor } => Answer::Shares(self.own_shares(by, from(cursor))),
            Query::Mirrors { share, with_publisher, cursor } => {
                let share = self.shares.named(share)?;
                Answer::Appointments(self.mirrors_page(by, share, *with_publisher, from(cursor)))
            }
            Query::Appointments { cursor } => {
                Answer::Appointments(self.appointments_page(by, from(cursor)))
            }
            Query::Fetchable { cursor } => Answer::Fetchable(self.fetchable_page(by, from(cursor))),
            Query::OnDemand { share, cursor } => {
                Answer::OnDemand(self.on_demand_page(by, self.shares.named(share)?, from(cursor)))
            }
            Query::Authority { share, device } => {
                Answer::Authority(self.authority(self.shares.named(share)?, *device))
            }
            Query::Members(keys) => Answer::Keys(self.members_among(keys)),
            Query::Access { share, scope, list, cursor } => {
                Answer::Access(self.access_page(by, share, scope, *list, from(cursor))?)
            }
            Query::LiveGrants { share, ids } => {
                Answer::Grants(self.live_grants_among(by, share, ids)?)
            }
            Query::OutstandingIn { share, scope } => {
                Answer::Outstanding(self.outstanding_in(by, share, scope)?)
            }
            Query::Meters { cursor } => Answer::Meters(self.meters_page(by, *cursor)),
            Query::Limits(device) => Answer::Limits(self.limits(by, device)?),
            Query::Connections(keys) => Answer::Quotas(self.connection_quotas(keys)),
            Query::CopyHoldings { share, cursor } => {
                Answer::Capabilities(self.copy_holdings(by, *share, from(cursor)))
            }
            Query::Usage { cursor } => {
                self.require_admin(by, "export everyone's use")?;
                Answer::Usage(self.usage_page(*cursor))
            }
            Query::TopUps { device, cursor } => {
                Answer::TopUps(self.top_ups_page(by, self.devices.named(device)?, *cursor))
            }
            Query::Spelling { share, scope, counts_writers, cursor } => Answer::Spelling(
                self.spelling_page(by, share, scope, *counts_writers, from(cursor))?,
            ),
            Query::Origin(share) => Answer::Origin(self.origin(*share)),
            Query::Claims { share, after } => Answer::Claims(self.claims(by, share, *after)?),
            Query::Lacked { share, peer, after } => {
                Answer::Lacked(self.lacked(by, share, peer, *after)?)
            }
            Query::ManifestHolders(share) => Answer::Endpoints(self.manifest_holders(by, share)?),
            Query::Receiving { cursor } => Answer::Receiving(self.receiving_page(by, from(cursor))),
            Query::Portal(device) => Answer::Portal(self.portal(device)?),
            Query::OwnLeaf(id) => Answer::Capability(Box::new(self.own_leaf_view(by, *id)?)),
            Query::Link(hash) => Answer::Capability(Box::new(self.link_view(by, *hash)?)),
            Query::Teams { cursor } => Answer::Teams(self.teams_page(by, from(cursor))),
            Query::TeamSize(holder) => Answer::TeamSize(self.team_size(by, holder)),
            Query::Invitations { cursor } => {
                Answer::Invitations(self.invitations_page(by, *cursor))
            }
            Query::Relays => Answer::Relays(self.relay_views().collect()),
            Query::Device(name) => {
                if !self.devices.named(name).is_ok_and(|device| self.manages(by, device)) {
                    self.require_admin(by, "look up a device")?;
                }
                Answer::Device(self.device_view(by, self.devices.named(name)?, &self.relays()))
            }
            Query::Myself => Answer::Device(self.device_view(by, by, &self.relays())),
            Query::Devices { only_peers, cursor } => {
                Answer::Devices(self.devices_page(by, *only_peers, from(cursor)))
            }
            Query::RemovedKeys { cursor } => Answer::KeyList(self.removed_keys(*cursor)),
            Query::MemberKeys { cursor } => Answer::KeyList(self.member_keys(by, from(cursor))),
            Query::NamedRoots(asked) => Answer::Roots(self.named_roots(by, asked)?),
            Query::Audit { filter, cursor } => Answer::Audit(self.audit_page(by, filter, *cursor)?),
        })
    }
}
