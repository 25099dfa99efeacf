//! What a mirror confirms to an owner that waits.

use countdown_model::upkeep::Original;

use super::*;
use crate::awaited::unconfirmed;
use crate::store::Store;

impl Mirror {
    fn confirms(&self, path: &str, text: &str, is_past: bool) -> bool {
        let files = vec![(path.parse().unwrap(), entry(text))];
        unconfirmed(&self.open(), &files, &[Original::Absent], is_past).unwrap().is_empty()
    }

    fn borrows(&self, root: Hash) -> countdown_content::Files {
        let Holding { mirrored, gain, .. } = self.open();
        mirrored.borrowed(root, &Scope::everything(), gain).unwrap()
    }
}

#[test]
fn bytes_that_a_prune_may_take_confirm_no_new_file() {
    let mirror = Mirror::new();
    let old = mirror.complete(&[("wip", "frame")]);
    mirror.complete(&[("wip", "retake")]);
    assert!(!mirror.confirms("final", "frame", false));
    assert!(mirror.confirms("wip", "frame", true), "a file may be replaced after it was copied");

    let newest = mirror.hear_of(&[("final", "frame"), ("wip", "retake")]);
    assert!(mirror.confirms("final", "frame", false));
    mirror.forget(".", &[old], Leave::LastCopy);
    assert_eq!(mirror.read(newest, "final").unwrap(), "frame");
}

#[test]
fn an_adopted_file_confirms_only_its_own_path() {
    for (at_its_path, needs_object) in [(None, true), (Some("CUT"), true), (Some("cut"), false)] {
        let mirror = Mirror::new();
        let folder = mirror.top.path().canonicalize().unwrap().join("adopted");
        write(&folder.join("wip"), "cut");
        at_its_path.inspect(|text| write(&folder.join("final"), text));
        Store(&mirror.share.home).set_adopted(&mirror.share.name, Some(folder.clone())).unwrap();
        let root = mirror.hear_of(&[("final", "cut"), ("wip", "cut")]);
        assert!(mirror.is_whole(root) && mirror.confirms("wip", "cut", true));
        assert_eq!(mirror.confirms("final", "cut", true), !needs_object);

        mirror.open().claim(root).unwrap();
        mirror.open().copy_in(&mut mirror.borrows(root)).unwrap();
        assert_eq!(mirror.object("cut").exists(), needs_object);
        assert!(mirror.confirms("final", "cut", true) && mirror.borrows(root).is_empty());
        write(&folder.join("wip"), "edited");
        assert_eq!(mirror.read(root, "final").unwrap(), "cut");
    }
}

#[test]
fn a_mirror_completes_versions_while_it_takes_offers() {
    let mirror = Mirror::new();
    let roots = ["one", "two"].map(|text| mirror.complete(&[("cut", text)]));
    std::thread::scope(|threads| {
        let completing = threads.spawn(|| {
            for root in roots.iter().cycle().take(200) {
                mirror.open().mirrored.set_completed(*root, &Scope::everything()).unwrap();
            }
        });
        while !completing.is_finished() {
            mirror.open().mirrored.take_notes().unwrap();
            std::thread::yield_now();
        }
    });
}
