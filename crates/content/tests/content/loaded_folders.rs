//! What a peer keeps in memory of the folders that it serves.

use countdown_content::{Unserved, Wait};

use crate::support::*;

/// Whether a name of `folder` can be looked up with no disk.
fn is_loaded(holder: &Holder, folder: &str) -> bool {
    let operation = read(&format!("{folder}/absent"), 0, 1);
    match holder.source.answer(&holder.terms, &operation, Wait::No, &mut Vec::new()) {
        Err(Unserved::Absent(..)) => true,
        Err(Unserved::WouldBlock) => false,
        other => panic!("{other:?}"),
    }
}

#[test]
fn versions_share_a_folder_in_memory_unless_it_changed() {
    let device = Device::with(&[("same/a", b"same"), ("changed/a", b"old"), ("top", b"top")]);
    let (_, first) = device.publish();
    device.write("changed/b", b"new");
    let (_, second) = device.publish();
    assert_eq!(first.cat("same/a").unwrap(), "same");
    assert_eq!(first.names("changed"), ["a"]);

    second.cat("top").unwrap();
    assert_eq!(["same", "changed"].map(|folder| is_loaded(&second, folder)), [true, false]);
    assert_eq!(second.cat("same/a").unwrap(), "same");
    assert_eq!(second.names("changed"), ["a", "b"]);
    assert_eq!(first.names("changed"), ["a"]);
}
