//! Asks every grantor when it last had contact with some devices.

use std::time::Duration;

use countdown_model::contact::Contacts;
use countdown_model::group::{Call, Endpoint, Reply};
use countdown_model::limits::CONTACTS_PER_CALL;
use countdown_model::{DeviceId, Refusal};
use futures::future::join_all;

use crate::{Client, unexpected};

impl Client {
    /// The latest contact of each of `devices` with any grantor. If a grantor does not answer, its
    /// refusal comes too, and no device then counts as [idle](Contacts::idle_for).
    pub async fn contacts(&self, devices: &[DeviceId]) -> (Contacts, Option<Refusal>) {
        let mut all = Contacts { recorded_for: Duration::MAX, devices: vec![None; devices.len()] };
        let (grantors, mut silence) = (self.group().roster().members, None);
        for answer in join_all(grantors.iter().map(|it| self.contacts_at(it, devices))).await {
            match answer {
                Ok(contacts) => all.merge(contacts),
                Err(refusal) => (all.recorded_for, silence) = (Duration::ZERO, Some(refusal)),
            }
        }
        (all, silence)
    }

    async fn contacts_at(
        &self,
        grantor: &Endpoint,
        devices: &[DeviceId],
    ) -> Result<Contacts, Refusal> {
        let mut all = Contacts { recorded_for: Duration::MAX, devices: Vec::new() };
        for some in devices.chunks(CONTACTS_PER_CALL) {
            let reply = self.group().call_on(grantor, Call::Contacts(some.into())).await?;
            let Reply::Contacts(Contacts { recorded_for, devices }) = reply else {
                return Err(unexpected());
            };
            all.recorded_for = all.recorded_for.min(recorded_for);
            all.devices.extend(devices);
        }
        Ok(all)
    }
}
