//! `batch`: the process behind Python's `countdown.delivery`. It holds a folder, as `run` does.
//!
//! It prints where the folder is, and reads a line. [`DELIVER`] delivers the folder. Any other line,
//! or the end of the input, keeps it. A delivery is given up when the input ends.

use std::io::{self, BufRead};
use std::time::Duration;

use anyhow::{Result, bail};
use countdown_model::Refusal;
use countdown_model::delivery::Spelled;
use serde_json::json;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::sleep;

use super::outbox::Outbox;
use super::put::{Manner, describe};
use crate::context::Context;
use crate::input::shown;
use crate::stragglers::open_files::{Files, still_open};

const DELIVER: &str = "deliver";
/// A child that any thread starts holds the program's open files until its own program runs.
const CHILD_START: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Batch {
    /// The write capability, or a share's name
    cap: String,
    /// What the folder stands for in the share [default: the top]
    #[arg(long, value_name = "P")]
    path: Option<Spelled>,
    #[command(flatten)]
    manner: Manner,
}

impl Batch {
    pub async fn run(self, context: &Context) -> Result<()> {
        let mut lines = lines_of_stdin()?;
        let mut outbox = Outbox::new(context, &self.cap, self.path.unwrap_or_default()).await?;
        // JSON holds only text, and the temporary folder may have any name.
        let [folder, kept] = [outbox.folder(), &outbox.sealed_folder()]
            .map(|path| path.as_os_str().as_encoded_bytes().to_vec());
        context.out.result(&json!({"folder": folder, "kept": kept}), shown(outbox.folder()))?;

        let is_wanted = lines.recv().await.is_some_and(|line| line == DELIVER);
        outbox.seal()?;
        if !is_wanted {
            return Ok(());
        }
        let files = Files::beneath(outbox.folder());
        if let Some(path) = files.open().first() {
            sleep(CHILD_START).await;
            if Files::beneath(outbox.folder()) != files || !files.open().is_empty() {
                bail!(Refusal::BadInput(still_open(path)));
            }
        }
        tokio::select! {
            delivered = outbox.deliver(&files, &self.manner) => {
                let delivered = delivered?;
                context.out.result(&delivered, describe(&delivered))
            }
            _ = lines.recv() => bail!("the delivery was given up, as its program has ended"),
        }
    }
}

fn lines_of_stdin() -> io::Result<UnboundedReceiver<String>> {
    let (sender, lines) = unbounded_channel();
    std::thread::Builder::new().spawn(move || {
        io::stdin().lock().lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    })?;
    Ok(lines)
}
