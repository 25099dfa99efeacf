//! A writer that does not keep to the command's own checks.

use std::fs;
use std::os::unix::fs::symlink;

use countdown_client::{Client, RawPeer};
use countdown_model::delivery::{Action, Content, FromReceiver, HEARTBEAT, Replace, ToReceiver};
use countdown_model::group::Endpoint;
use countdown_model::read::{FromPeer, Operation, ToPeer};
use countdown_model::upkeep::Upkeep;
use countdown_model::{Hash, Outcome, Refusal};

use super::{grant, published, put, receiving, served, staged_bytes};
use crate::common::{Cluster, MIB, eventually, write};

/// A connection of `agent-1` to `admin`.
async fn connect(cluster: &Cluster) -> RawPeer {
    let admin = Client::open(&cluster.admin().home).unwrap().myself().await.unwrap();
    let admin = Endpoint { device: admin.id, address: admin.address.unwrap() };
    let client = Client::open(&cluster.agent(1).home).unwrap();
    RawPeer::dial(&**client.group().network(), &admin).await.unwrap()
}

/// A new connection, and the answer to its `first` frame.
async fn dial(cluster: &Cluster, first: ToPeer) -> (RawPeer, FromPeer) {
    let mut peer = connect(cluster).await;
    peer.send(&first).await.unwrap();
    let answer = peer.next().await.unwrap().0;
    (peer, answer)
}

pub(super) async fn writer(cluster: &Cluster, cap: &str) -> RawPeer {
    let (peer, answer) = dial(cluster, ToPeer::Deliver { cap: cap.parse().unwrap() }).await;
    assert!(matches!(answer, FromPeer::Served { id: 0, .. }));
    peer
}

pub(super) fn file(path: &str, claimed: &[u8]) -> ToReceiver {
    let (size, hash) = (claimed.len() as u64, Hash(blake3::hash(claimed).into()));
    let content = Content { size, hash, executable: false };
    add(1, path, Action::Write(content))
}

pub(super) fn add(id: u64, path: &str, action: Action) -> ToReceiver {
    ToReceiver::Add {
        id,
        path: path.parse().unwrap(),
        action,
        replace: Replace::Any,
        may_revert: false,
    }
}

async fn commit(peer: &mut RawPeer, changes: u64) -> Option<FromReceiver> {
    ask(peer, ToReceiver::Commit { id: 1, changes, message: String::new(), name: None }, b"").await
}

const DONE: Option<FromReceiver> = Some(FromReceiver::Done { id: 1 });
const COMMITTED: Option<FromReceiver> =
    Some(FromReceiver::Committed { id: 1, unchanged: 0, deleted: 0 });

/// `None` if the receiver hangs up.
pub(super) async fn ask(
    peer: &mut RawPeer,
    request: ToReceiver,
    piece: &[u8],
) -> Option<FromReceiver> {
    peer.0.writer.push_bytes(&request, piece).unwrap();
    peer.0.writer.flush().await.ok()?;
    loop {
        match peer.0.reader.message().await.ok()? {
            FromReceiver::Alive => {}
            answer => return Some(answer),
        }
    }
}

fn outcome(answer: Option<FromReceiver>) -> Option<Outcome> {
    match answer {
        Some(FromReceiver::Refused { refusal, .. }) => Some(refusal.outcome()),
        _ => None,
    }
}

#[tokio::test]
async fn the_receiver_refuses_links_other_paths_and_names_that_decide_what_is_shared() {
    let cluster = receiving(0);
    write(cluster.path("outside/f"), "safe");
    write(cluster.path("reel/out/rules"), "*.tmp\ncache/\n");
    symlink("out/rules", cluster.path("reel/.countdownignore")).unwrap();
    symlink("../../outside", cluster.path("reel/out/folder")).unwrap();
    symlink("../../outside/f", cluster.path("reel/out/file")).unwrap();
    symlink("../../outside/new", cluster.path("reel/out/dangling")).unwrap();
    let before = cluster.admin().json("share reel --name reel --exclude *.key")["version"].take();
    let (cap, all) =
        (grant(&cluster, "99 --path out --overwrite"), grant(&cluster, "9 --overwrite"));
    let mut peer = writer(&cluster, &cap).await;
    for path in ["plate", "outer/f", "."] {
        assert_eq!(outcome(ask(&mut peer, file(path, b"x"), b"x").await), Some(Outcome::Denied));
    }
    let free = [
        "device.key",
        ".countdown/f",
        "a.tmp",
        "cache/f",
        "a.key",
        ".countdown-0123456789abcdef",
        ".countdown-staged-f",
    ];
    let charged = ["rules", "folder/f", "folder/new", "folder", "file", "file/f", "dangling", ""];
    for name in free.iter().chain(&charged) {
        let answer = ask(&mut peer, file(&format!("out/{name}"), b"x"), b"x").await;
        assert_eq!(outcome(answer), Some(Outcome::BadInput), "{name}");
    }
    let folder = add(1, "out/folder/made", Action::MakeFolder);
    assert_eq!(outcome(ask(&mut peer, folder, b"").await), Some(Outcome::BadInput));
    drop(peer);
    let answer = ask(&mut writer(&cluster, &all).await, file(".countdownignore", b""), b"").await;
    assert_eq!(outcome(answer), Some(Outcome::BadInput));

    assert_eq!((served(&cluster, &cap), staged_bytes(&cluster)), (charged.len() as u64 + 1, 0));
    assert_eq!(cluster.admin().json("share reel --name reel")["version"], before);
    assert_eq!(fs::read_dir(cluster.path("outside")).unwrap().count(), 1);
    assert_eq!(fs::read(cluster.path("outside/f")).unwrap(), b"safe");
}

#[tokio::test]
async fn bytes_that_do_not_match_their_hash_or_length_are_never_shown() {
    let cluster = receiving(0);
    let (cap, long) = (grant(&cluster, "99"), vec![7; 2 * MIB]);
    let mut peer = writer(&cluster, &cap).await;
    assert_eq!(outcome(ask(&mut peer, file("f", b"good"), b"evil").await), Some(Outcome::BadInput));
    let more = Some(FromReceiver::More { id: 1, offset: MIB as u64 });
    let mut second = writer(&cluster, &cap).await;
    assert_eq!(ask(&mut peer, file("f", &long), &long[..MIB]).await, more);
    let stay_alive = async {
        loop {
            peer.0.writer.send(&ToReceiver::Piece { id: 2 }).await.unwrap();
            tokio::time::sleep(HEARTBEAT / 20).await;
        }
    };
    tokio::select! {
        answer = ask(&mut second, file("f", &long), &long[..MIB]) => {
            assert_eq!(answer, Some(FromReceiver::Busy { id: 1 }));
        }
        () = stay_alive => {}
    }
    let spoiled = ask(&mut peer, ToReceiver::Piece { id: 1 }, &vec![8; MIB]).await;
    assert_eq!(outcome(spoiled), Some(Outcome::BadInput));
    assert_eq!(ask(&mut peer, file("f", b"short"), b"longer than that").await, None);
    assert_eq!(
        ask(&mut second, ToReceiver::AwaitMirrors { id: 1, files: Vec::new() }, b"").await,
        None
    );
    assert_eq!((served(&cluster, &cap), staged_bytes(&cluster)), (5, 0));
    assert!(published(&cluster, "f").is_none() && !cluster.path("reel/f").exists());
}

#[tokio::test]
async fn a_peer_itself_tells_reads_from_writes_and_holders_from_others() {
    let cluster = receiving(0);
    let (writes, reads) =
        (grant(&cluster, "9").parse().unwrap(), cluster.grant(9).parse().unwrap());
    let anothers = cluster.admin().ok("grant reel --to agent-2 --writes 9").parse().unwrap();
    let operation = Operation::list(Default::default(), 0);
    let (_, answer) = dial(&cluster, ToPeer::Request { id: 1, cap: writes, operation }).await;
    assert!(matches!(answer, FromPeer::Refused { refusal: Refusal::Denied(_), .. }), "{answer:?}");
    for cap in [reads, anothers] {
        let (_, answer) = dial(&cluster, ToPeer::Deliver { cap }).await;
        assert!(
            matches!(&answer, FromPeer::Closing(it) if it.outcome() == Outcome::Denied),
            "{answer:?}"
        );
    }
}

#[tokio::test]
async fn a_connection_that_was_kept_open_lands_nothing_after_a_revocation_or_a_narrowing() {
    let cluster = receiving(0);
    let (cap, long) = (grant(&cluster, "99"), vec![7; MIB + 1]);
    let mut peer = writer(&cluster, &cap).await;
    cluster.admin().ok("receive reel --path out");
    ask(&mut peer, file("f", b"x"), b"x").await.unwrap();
    assert!(commit(&mut peer, 1).await.is_none_or(|it| matches!(it, FromReceiver::Refused { .. })));
    let mut peer = writer(&cluster, &cap).await;
    assert_eq!(ask(&mut peer, file("out/whole", b"x"), b"x").await, DONE);
    ask(&mut peer, file("out/f", &long), &long[..MIB]).await.unwrap();
    cluster.admin().ok(&format!("revoke {cap} --wait"));
    let last = ask(&mut peer, ToReceiver::Piece { id: 1 }, &long[MIB..]).await;
    assert_eq!([outcome(last), outcome(commit(&mut peer, 1).await)], [Some(Outcome::Denied); 2]);
    assert!(!cluster.path("reel/f").exists() && !cluster.path("reel/out").exists());
}

/// What a killed `put` had sent may still be in a socket, or wait for its sync.
#[tokio::test]
async fn an_earlier_try_that_ends_late_does_not_replace_a_confirmed_file() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    // The second time, the confirmed file is a repeat.
    for _ in 0..2 {
        let mut early = writer(&cluster, &cap).await;
        assert_eq!(put(&cluster, &cap, "the retry", "f").code, 0);
        assert_eq!(ask(&mut early, file("f", b"first"), b"first").await, DONE);
        let late = commit(&mut early, 1).await;
        assert_eq!(published(&cluster, "f").unwrap(), b"the retry");
        assert_eq!(late, Some(FromReceiver::Busy { id: 1 }));
    }
    // A writer that still lives dials again.
    assert_eq!(put(&cluster, &cap, "first", "f").code, 0);
    assert_eq!(published(&cluster, "f").unwrap(), b"first");
}

#[test]
fn put_refuses_a_link_or_a_forbidden_name_before_it_sends_anything() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    write(cluster.path("linked/a"), "a");
    symlink("a", cluster.path("linked/z")).unwrap();
    write(cluster.path("keyed/a"), "a");
    write(cluster.path("keyed/home/device.key"), "key");
    for (local, cause) in
        [("linked", "is a link"), ("keyed", "device.key"), ("typo", "there is no")]
    {
        assert!(cluster.agent(1).refused(2, &format!("put {cap} {local}")).contains(cause));
    }
    assert_eq!(put(&cluster, &cap, "x", "../x").code, 2);
    assert_eq!(served(&cluster, &cap), 0);
}

#[tokio::test]
async fn a_repeat_goes_on_with_the_file_of_a_silent_node_which_may_itself_go_on_if_it_is_first() {
    let cluster = receiving(0);
    let (cap, long) = (grant(&cluster, "99"), vec![7; 2 * MIB]);
    let (mut paused, mut lost) = (writer(&cluster, &cap).await, writer(&cluster, &cap).await);
    ask(&mut paused, file("paused", &long), &long[..MIB]).await.unwrap();
    ask(&mut lost, file("lost", &long), &long[..MIB]).await.unwrap();
    write(cluster.path("lost"), &long);
    cluster.agent(1).ok(&format!("put {cap} lost"));
    let late = ask(&mut lost, ToReceiver::Piece { id: 1 }, &vec![8; MIB]).await;
    assert_eq!(late, Some(FromReceiver::Busy { id: 1 }));
    let resumed = ask(&mut paused, ToReceiver::Piece { id: 1 }, &long[MIB..]).await;
    assert_eq!([resumed, commit(&mut paused, 1).await], [DONE, COMMITTED]);
    assert!(["lost", "paused"].iter().all(|it| published(&cluster, it).unwrap() == long));
    drop((paused, lost));
    assert_eq!((served(&cluster, &cap), staged_bytes(&cluster)), (6, 0));
}

#[tokio::test]
async fn an_empty_folder_is_confirmed_beside_a_file_that_is_put_in_it_at_the_same_time() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    let (mut first, mut second) = (writer(&cluster, &cap).await, writer(&cluster, &cap).await);
    let turn = fs::File::create(cluster.path("homes/admin/publishing-reel.lock")).unwrap();
    turn.lock().unwrap();
    assert_eq!(ask(&mut first, file("logs/a", b""), b"").await, DONE);
    for peer in [&mut first, &mut second] {
        assert_eq!(ask(peer, add(1, "logs", Action::MakeFolder), b"").await, DONE);
    }
    let (first, second, ()) =
        tokio::join!(commit(&mut first, 2), commit(&mut second, 1), async { drop(turn) });
    assert_eq!([first, second], [COMMITTED; 2]);
    assert_eq!(published(&cluster, "logs/a").unwrap(), b"");
}

#[tokio::test]
async fn a_commit_must_have_just_the_changes_that_are_ready_and_none_within_another() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "99");
    for claimed in [0, 1, 3, 2] {
        let mut peer = writer(&cluster, &cap).await;
        for path in ["a", "a/b"] {
            assert_eq!(ask(&mut peer, file(path, b"x"), b"x").await, DONE);
        }
        let answer = commit(&mut peer, claimed).await;
        assert_eq!(
            (answer.is_some(), outcome(answer)),
            (claimed == 2, (claimed == 2).then_some(Outcome::BadInput))
        );
    }
    assert!(published(&cluster, "a").is_none() && !cluster.path("reel/a").exists());
}

#[tokio::test]
async fn a_staged_file_is_no_use_to_another_capability_and_buys_no_free_look_at_its_name() {
    let cluster = receiving(0);
    let [cap, other] = ["99", "99"].map(|it| grant(&cluster, it));
    assert_eq!(ask(&mut writer(&cluster, &cap).await, file("f", b"x"), b"x").await, DONE);
    let guess = ask(&mut writer(&cluster, &other).await, file("f", b"x"), b"?").await;
    assert_eq!(outcome(guess), Some(Outcome::BadInput));
    write(cluster.path("reel/f"), "the owner's");
    for _ in 0..3 {
        let mut peer = writer(&cluster, &cap).await;
        assert_eq!(ask(&mut peer, file("f", b"x"), b"x").await, DONE);
        assert_eq!(outcome(commit(&mut peer, 1).await), Some(Outcome::BadInput));
    }
    assert_eq!(served(&cluster, &cap), 2 + 3);
}

#[tokio::test]
async fn only_an_owner_is_told_which_files_a_writer_has_delivered() {
    let cluster = receiving(0);
    let cap = grant(&cluster, "9");
    assert_eq!(put(&cluster, &cap, "frame", "f").code, 0);
    let request = Upkeep::Written { author: cap.parse().unwrap(), folder: Default::default() };
    let question = ToPeer::Upkeep { share: "reel".parse().unwrap(), request };
    let is_answered = async || {
        let mut peer = connect(&cluster).await;
        peer.send(&question).await.unwrap();
        peer.0.reader.frame().await.is_ok()
    };
    assert!(!is_answered().await);
    cluster.admin().ok("owners reel --add agent-1");
    assert!(is_answered().await);
}

#[tokio::test]
async fn a_move_takes_only_a_file_that_the_writer_may_delete_and_leaves_it_one_name() {
    let cluster = receiving(0);
    for path in ["out/mine", "secret"] {
        write(cluster.path("reel").join(path), "bytes");
    }
    cluster.admin().ok("share reel --name reel");
    let content = Content { size: 5, hash: Hash(blake3::hash(b"bytes").into()), executable: false };
    let moving = |from: &str, to: &str| {
        let (from, path) = (from.parse().unwrap(), to.parse().unwrap());
        ToReceiver::Move {
            id: 1,
            from,
            path,
            content,
            replace: Replace::Nothing,
            may_revert: false,
        }
    };
    let not_moved = Some(FromReceiver::NotMoved { id: 1 });

    let creates = grant(&cluster, "9 --path out");
    let mut peer = writer(&cluster, &creates).await;
    assert_eq!(ask(&mut peer, moving("out/mine", "out/copy"), b"").await, not_moved);
    drop(peer);
    assert_eq!(served(&cluster, &creates), 1, "a guess at a hash costs a unit");

    let mut peer = writer(&cluster, &grant(&cluster, "99 --path out --overwrite")).await;
    for (from, to) in [("secret", "out/copy"), ("out/mine", "elsewhere")] {
        assert_eq!(outcome(ask(&mut peer, moving(from, to), b"").await), Some(Outcome::Denied));
    }
    assert_eq!(ask(&mut peer, moving("out/absent", "out/copy"), b"").await, not_moved);
    for to in ["out/one", "out/two"] {
        assert_eq!(ask(&mut peer, moving("out/mine", to), b"").await, DONE);
    }
    assert_eq!(outcome(commit(&mut peer, 3).await), Some(Outcome::BadInput));
    assert_eq!(ask(&mut peer, moving("out/mine", "out/one"), b"").await, DONE);
    assert_eq!(ask(&mut peer, file("out/mine", b"bytes"), b"bytes").await, DONE);
    assert_eq!(outcome(commit(&mut peer, 2).await), Some(Outcome::BadInput));
    cluster.admin().ok("share reel --name reel");
    assert_eq!(cluster.admin().ok("ls reel out"), "mine");
}

#[tokio::test]
async fn a_retake_that_is_revoked_before_its_commit_is_told_so_and_not_that_its_name_is_taken() {
    let cluster = receiving(0);
    let [cap, other] = [(); 2].map(|()| grant(&cluster, "99 --path out"));
    let mut peer = writer(&cluster, &cap).await;
    assert_eq!(ask(&mut peer, file("out/f", b"first"), b"first").await, DONE);
    assert_eq!(commit(&mut peer, 1).await, COMMITTED);
    let revoke_and_await_the_sweep = |cap: &str| {
        cluster.admin().ok(&format!("revoke {cap}"));
        eventually("nothing is staged", || (staged_bytes(&cluster) == 0).then_some(()));
    };
    assert_eq!(ask(&mut peer, file("out/f", b"retake"), b"retake").await, DONE);
    revoke_and_await_the_sweep(&cap);
    // Once the sweep has come to another capability, it has forgotten whose `out/f` is.
    let mut later = writer(&cluster, &other).await;
    assert_eq!(ask(&mut later, file("out/g", b"x"), b"x").await, DONE);
    revoke_and_await_the_sweep(&other);

    let revoked = FromReceiver::Refused { id: 1, refusal: Refusal::Revoked };
    assert_eq!(commit(&mut peer, 1).await, Some(revoked));
    assert_eq!(published(&cluster, "out/f").unwrap(), b"first");
}
