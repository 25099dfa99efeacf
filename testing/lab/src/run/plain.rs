//! The plain range server. It has the product's TLS and framing, and counts and proves nothing.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use countdown_model::SharePath;
use countdown_model::limits::OPERATION_BYTES;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_wire::{Connection, Listener, Network, Tls, decode};
use parking_lot::RwLock;

use crate::cast;
use crate::host::process::Launch;

/// Replies gather up to this size before they are sent.
const FLUSH_BYTES: usize = 64 << 10;
/// Files that one process keeps open. Any others are opened for each read.
const OPEN_FILES: usize = 2_048;

/// The arguments of a server that is a process, which only the lab starts.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[arg(long)]
    seed: u64,
    #[arg(long)]
    name: String,
    #[arg(long)]
    listen: SocketAddr,
    folder: PathBuf,
}

/// The folder that is served.
pub struct Files {
    folder: PathBuf,
    open: RwLock<BTreeMap<SharePath, Arc<File>>>,
}

/// A server with the key of the device `name`. It prints `serving`.
pub fn launch(
    seed: u64,
    name: &str,
    listen: SocketAddr,
    folder: &Path,
    threads: u32,
) -> Result<Launch> {
    let options =
        [format!("--seed={seed}"), format!("--name={name}"), format!("--listen={listen}")];
    let arguments = ["plain".into()].into_iter().chain(options.map(Into::into));
    Ok(Launch {
        program: std::env::current_exe()?,
        arguments: arguments.chain([folder.into()]).collect(),
        environment: vec![("TOKIO_WORKER_THREADS", threads.to_string().into())],
        ..Launch::default()
    })
}

/// Serves every connection that comes.
pub async fn accept(mut listener: Listener, files: Arc<Files>) {
    while let Some(connection) = listener.accept().await {
        tokio::spawn(serve(connection, files.clone()));
    }
}

impl Args {
    pub async fn serve(self) -> Result<()> {
        let network = Tls::new(&cast::identity(self.seed, &self.name));
        let listener = network.listen(&self.listen.to_string()).await?;
        println!("serving");
        accept(listener, Arc::new(Files::new(self.folder))).await;
        Ok(())
    }
}

impl Files {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, open: RwLock::default() }
    }

    fn get(&self, path: &SharePath) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.read().get(path) {
            return Ok(file.clone());
        }
        let file = Arc::new(File::open(self.folder.join(path.as_str()))?);
        let mut open = self.open.write();
        if open.len() < OPEN_FILES {
            open.insert(path.clone(), file.clone());
        }
        Ok(file)
    }
}

async fn serve(connection: Connection, files: Arc<Files>) -> io::Result<()> {
    let Connection { mut reader, mut writer, .. } = connection;
    loop {
        let frame = match reader.buffered()? {
            Some(frame) if writer.pending() < FLUSH_BYTES => frame,
            next => {
                writer.flush().await?;
                if let Some(frame) = next { frame } else { reader.frame().await? }
            }
        };
        let ToPeer::Request { id, operation: Operation::Read { path, offset, length, .. }, .. } =
            decode(&frame)?.0
        else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        writer.push_with(
            &FromPeer::Served { id, units: Default::default(), waits: Default::default() },
            |out| {
                let start = out.len();
                out.resize(start + length.min(OPERATION_BYTES) as usize, 0);
                files.get(&path)?.read_exact_at(&mut out[start..], offset)
            },
        )??;
    }
}
