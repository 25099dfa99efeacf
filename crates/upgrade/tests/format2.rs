//! Random histories that the ledger of format 2 recorded, with rings, forgers and every command.
//! The frozen rules must get from any of its snapshots to each later one.

use countdown_ledger::{Ledger, Request};
use countdown_model::command::{Command, RequestId};
use countdown_model::{DeviceId, Position};
use countdown_upgrade::Upgradable;

/// Frames, and the snapshot that the old ledger wrote after them. A frame's time is its position.
type Stage = (Vec<(Position, DeviceId, Vec<u8>)>, Vec<u8>);

const ADMIN: DeviceId = DeviceId([0; 32]);

fn histories() -> Vec<Vec<Stage>> {
    let histories: Vec<_> = postcard::from_bytes(include_bytes!("format2.histories")).unwrap();
    assert!(!histories.is_empty());
    histories
}

fn read(snapshot: &[u8]) -> Upgradable {
    Upgradable::read_from(snapshot).unwrap()
}

fn bytes(ledger: &Ledger) -> Vec<u8> {
    let mut bytes = Vec::new();
    ledger.write_to(&mut bytes).unwrap();
    bytes
}

#[test]
fn replay_from_any_snapshot_converts_to_the_same_sound_ledger() {
    for (history, stages) in histories().iter().enumerate() {
        for (first, (_, snapshot)) in stages.iter().enumerate() {
            let mut ledger = read(snapshot);
            for (frames, later) in &stages[first + 1..] {
                for (position, by, frame) in frames {
                    ledger.replay(*position, *position, *by, frame).unwrap();
                }
                assert!(bytes(&ledger) == bytes(&read(later)), "history {history} from {first}");
            }
            Ledger::read_from(&bytes(read(snapshot).upgrade())[..]).unwrap();
        }
    }
}

#[test]
fn no_converted_window_is_stuck_once_its_peers_are_destroyed() {
    let mut freed = 0;
    for (_, snapshot) in histories().iter().flatten() {
        let mut stored = read(snapshot);
        let ledger = stored.upgrade();
        freed += ledger.totals().outstanding;
        for peer in 3..7 {
            let name = format!("d{peer}").parse().unwrap();
            let command = Command::RemoveDevice { name, destroyed: true, heir: None };
            let id = RequestId { floor: 0, nonce: peer };
            let request =
                Request { position: Position::MAX, at_unix_ms: 0, by: ADMIN, id, command };
            // The first snapshot predates the peers.
            let _ = ledger.command(&request);
            ledger.check().unwrap();
        }
        assert_eq!((ledger.totals().outstanding, ledger.totals().runs), (0, 0));
    }
    assert!(freed > 0);
}

#[test]
fn an_old_entry_after_the_upgrade_is_an_error() {
    let stages = &histories()[0];
    let (mut ledger, (position, by, frame)) = (read(&stages[0].1), &stages[1].0[0]);
    ledger.upgrade();
    assert!(ledger.replay(*position, 0, *by, frame).is_err());
}
