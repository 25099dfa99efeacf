//! `dispenser`: this device as a home for busy leaves.

use anyhow::{Result, bail};
use countdown_dispenser::DispenserConfig;
use countdown_host::OwnThread;
use countdown_peer::MachineLock;
use serde_json::json;
use tokio::sync::oneshot;

use crate::context::Context;
use crate::daemon;

#[derive(clap::Args)]
pub struct Dispenser {
    /// Where to listen
    #[arg(long, value_name = "ADDR", value_parser = daemon::address)]
    listen: String,
    /// Where serving peers reach it, if that differs
    #[arg(long, value_name = "ADDR", value_parser = daemon::address)]
    advertise: Option<String>,
}

impl Dispenser {
    pub async fn run(self, context: &Context) -> Result<()> {
        let (stopped, group) = (daemon::stop_signal()?, context.group()?);
        let lock = MachineLock::acquire(group.network().device())?;
        let Self { listen, advertise } = self;
        let config = DispenserConfig { group, listen, advertise, location: lock.location() };
        // Its link to the grantors shares the thread, so that no unit waits for a wake-up.
        let (thread, (ready, address)) = (OwnThread::start("dispenser")?, oneshot::channel());
        let ended = thread.handle().spawn(async move {
            let mut stopped = Box::pin(stopped);
            let mut dispenser = tokio::select! {
                () = &mut stopped => return Ok(()),
                started = countdown_dispenser::Dispenser::start(config) => started?,
            };
            let _ = ready.send(dispenser.address().to_owned());
            tokio::select! {
                () = stopped => {}
                refusal = dispenser.serve() => bail!(refusal),
            }
            dispenser.stop().await;
            Ok(())
        });
        if let Ok(address) = address.await {
            let line = format_args!("dispensing {address}");
            context.out.result(&json!({"dispensing": address}), line)?;
        }
        ended.await?
    }
}
