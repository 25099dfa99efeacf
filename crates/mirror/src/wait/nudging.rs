//! Prompts a mirror, and says what it means if that gets no answer.

use countdown_client::Client;
use countdown_model::Refusal;
use countdown_model::group::Endpoint;
use countdown_model::mirror::Appointment;

/// Asks a mirror to look at the ledger now. Fails with [`Refusal::NoPeer`] if it does not answer.
pub async fn nudge(client: &Client, mirror: &Appointment) -> Result<(), Refusal> {
    client.nudge(mirror.endpoint.as_ref().ok_or(Refusal::NoPeer)?).await
}

/// What can be said of a mirror that has not answered this device. One that was killed still has an
/// `endpoint`, and so has one behind a firewall.
pub fn unreached(endpoint: Option<&Endpoint>, task: &str) -> String {
    match endpoint {
        None => format!("is not serving, and will {task} when `countdown serve` starts there"),
        Some(_) => format!(
            "is out of this device's reach or not serving, and will {task} by itself if it runs"
        ),
    }
}
