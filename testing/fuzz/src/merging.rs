//! The byte streams between a merger and the leader, with the sealed messages in them.

use std::io::Cursor;

use countdown_model::merge::{FromMerger, ToMerger};
use countdown_model::refill::{Batch, Notice};
use countdown_model::{DeviceId, Position, RunId};
use countdown_wire::{Cipher, FrameReader, FrameWriter, decode};
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;

/// Each has a seat, whose key is made of its number.
const RUNS: [RunId; 2] = [0, 1];
/// How many messages each run sends and gets.
const MESSAGES: u64 = 3;

/// What a merger sends the leader. Only a member's own batches open, once each and in order.
pub fn from_merger(input: &[u8]) -> bool {
    let run_of = |head| if let FromMerger::Batch(run) = head { Some(run) } else { None };
    open_all(input, Cipher::for_leader, run_of, batch)
}

pub fn from_merger_seeds() -> Vec<Vec<u8>> {
    vec![seal_all(Cipher::for_member, FromMerger::Batch, batch, &[FromMerger::End])]
}

/// What a merger is told, and passes on. Only a member's own notices open, once each and in order.
pub fn to_merger(input: &[u8]) -> bool {
    let run_of = |head| if let ToMerger::Notice(run) = head { Some(run) } else { None };
    open_all(input, Cipher::for_member, run_of, notice)
}

pub fn to_merger_seeds() -> Vec<Vec<u8>> {
    let others = [ToMerger::Next, ToMerger::Admit(2, DeviceId([2; 32])), ToMerger::Dismiss(2)];
    vec![seal_all(Cipher::for_leader, ToMerger::Notice, notice, &others)]
}

fn batch(run: RunId, sequence: u64) -> Batch {
    Batch { run, sequence, ..Batch::default() }
}

fn notice(run: RunId, serial: u64) -> (Position, Notice) {
    (serial, Notice { run, serial, ..Notice::default() })
}

/// Returns whether every true message arrived.
fn open_all<Head: DeserializeOwned, Message: DeserializeOwned + PartialEq>(
    input: &[u8],
    cipher: fn(&[u8; 32]) -> Cipher,
    run_of: fn(Head) -> Option<RunId>,
    truth: fn(RunId, u64) -> Message,
) -> bool {
    let mut reader = FrameReader::new(Cursor::new(input.to_vec()));
    let mut seats = RUNS.map(|run| (cipher(&[run as u8; 32]), 0));
    while let Some(Ok(frame)) = reader.frame().now_or_never()
        && let Ok((head, sealed)) = decode(&frame)
    {
        let Some(run) = run_of(head).filter(|run| RUNS.contains(run)) else { continue };
        let (cipher, opened) = &mut seats[run as usize];
        if let Ok(message) = cipher.open::<Message>(sealed) {
            assert!(message == truth(run, *opened), "a false message opens");
            *opened += 1;
        }
    }
    seats.iter().all(|(_, opened)| *opened == MESSAGES)
}

/// Rounds of one message for each run, and then the frames `others`.
fn seal_all<Head: Serialize, Message: Serialize>(
    cipher: fn(&[u8; 32]) -> Cipher,
    head: fn(RunId) -> Head,
    message: fn(RunId, u64) -> Message,
    others: &[Head],
) -> Vec<u8> {
    let (near, mut far) = tokio::io::duplex(1 << 16);
    let (mut writer, mut bytes) = (FrameWriter::new(near), Vec::new());
    let mut ciphers = RUNS.map(|run| cipher(&[run as u8; 32]));
    let write = async {
        for number in 0..MESSAGES {
            for (run, cipher) in RUNS.into_iter().zip(&mut ciphers) {
                cipher.push(&mut writer, &head(run), &message(run, number))?;
            }
            others.iter().try_for_each(|other| writer.push(other))?;
        }
        writer.flush().await?;
        drop(writer);
        far.read_to_end(&mut bytes).await
    };
    write.now_or_never().expect("nothing waits").expect("memory takes the frames");
    bytes
}
