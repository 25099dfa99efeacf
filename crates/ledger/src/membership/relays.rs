//! Inviting and starting relays, and listing them.

use countdown_catalogue::devices::Device;
use countdown_catalogue::relays::{Relay, Relays};
use countdown_model::command::Done;
use countdown_model::group::Endpoint;
use countdown_model::limits::RELAYS;
use countdown_model::relay::RelayView;
use countdown_model::ways::Ways;
use countdown_model::{Hash, Name, Refusal};
use countdown_tables::DeviceRef;

use crate::call::Call;
use crate::rules::quotas::within;
use crate::state::Ledger;
use crate::units::runs::ADDRESS_BYTES;

impl Ledger {
    pub(crate) fn invite_relay(
        &mut self,
        call: &Call,
        name: &Name,
        invitation: Hash,
    ) -> Result<Done, Refusal> {
        self.require_admin(call.by, "invite a relay")?;
        let is_open = |it: &Relay| self.devices.invited.get(&it.name) == Some(&it.invitation);
        let others = self.relays.iter().filter(|it| it.name != *name);
        let mut relays: Relays =
            others.filter(|it| is_open(it) || self.device_of(it).is_some()).cloned().collect();
        relays.push(Relay { name: name.clone(), invitation, address: None });
        within(relays.len() as u64, RELAYS, || {
            format!("a group has at most {RELAYS} relays; `countdown remove` one")
        })?;
        self.invite(call, name, invitation, false)?;
        self.relays = relays;
        Ok(Done::Ok)
    }

    pub(crate) fn start_relay(&mut self, call: &Call, address: &str) -> Result<Done, Refusal> {
        if address.len() > ADDRESS_BYTES || Ways::of(address).direct != [address] {
            return Err(Refusal::BadInput("a relay's address is one HOST:PORT".into()));
        }
        let key = self.devices[call.by].key;
        let is_own = |relay| self.device_of(relay).is_some_and(|device| device.key == key);
        let own = self.relays.iter().position(is_own).ok_or_else(|| {
            Refusal::Denied(
                "this device is no relay; join from another home, with an invitation from \
                 `countdown invite NAME --relay`"
                    .into(),
            )
        })?;
        self.relays[own].address = Some(address.into());
        Ok(Done::Ok)
    }

    pub(crate) fn relay_views(&self) -> impl Iterator<Item = RelayView> {
        self.relays.iter().filter_map(|relay| {
            let (device, address) = (self.device_of(relay)?.key, relay.address.clone()?);
            Some(RelayView { name: relay.name.clone(), endpoint: Endpoint { device, address } })
        })
    }

    pub(crate) fn relays(&self) -> Vec<Endpoint> {
        self.relay_views().map(|relay| relay.endpoint).collect()
    }

    pub(crate) fn is_relay(&self, device: DeviceRef) -> bool {
        self.relays.iter().any(|it| self.devices[device].invitation == Some(it.invitation))
    }

    fn device_of(&self, relay: &Relay) -> Option<&Device> {
        let device = &self.devices[*self.devices.by_name.get(&relay.name)?];
        (!device.removed && device.invitation == Some(relay.invitation)).then_some(device)
    }
}
