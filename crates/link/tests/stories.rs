//! The link by itself: each story gives it events, and reads what it asks for. Grantor 0 leads.
//! `crates/grantor/tests/group` runs it against real grantors.

use std::time::{Duration, Instant};

use countdown_link::{Failure, Link, Output, Rank};
use countdown_model::command::{Command, RequestId};
use countdown_model::group::{Call, Endpoint, FromGrantor, Leader, Reply, ToGrantor};
use countdown_model::query::{Answer, Query};
use countdown_model::{DeviceId, Refusal};

const MS: Duration = Duration::from_millis(1);
const LEADER: Option<Leader> = Some(Leader { device: key(0), term: 1 });
const QUESTION: Call = Call::Query(Query::Relays);

const fn key(grantor: u8) -> DeviceId {
    DeviceId([grantor; 32])
}

/// What the link asked for.
#[derive(Debug, PartialEq)]
enum Step {
    Dial(u8, Rank),
    Call(u8),
    Probe(u8),
    Ping(u8),
    Ended(Option<Refusal>),
}

struct Device {
    link: Link<()>,
    now: Instant,
    /// The id of the last call that each grantor had.
    ids: [u64; 3],
}

impl Device {
    /// It tries the grantors in their order.
    fn new() -> Self {
        let now = Instant::now();
        let mut link = Link::new(now, Some(key(0)), true, Box::new(|| u64::MAX));
        link.set_members(&[0, 1, 2].map(|it| Endpoint { device: key(it), address: String::new() }));
        Self { link, now, ids: [0; 3] }
    }

    /// Its question is out at grantor 1.
    fn asking() -> Self {
        let mut device = Self::new();
        device.call(QUESTION);
        assert_eq!(device.wait(0), [(0, Step::Dial(1, Rank::Device))]);
        device.welcome(1);
        assert_eq!(device.wait(0), [(0, Step::Call(1))]);
        device
    }

    fn call(&mut self, call: Call) {
        self.link.call(self.now, call, self.now, ());
    }

    fn welcome(&mut self, grantor: u8) {
        self.link.on_welcome(self.now, key(grantor), MS, LEADER);
    }

    fn hear(&mut self, grantor: u8, message: FromGrantor) {
        self.link.on_bytes(self.now, key(grantor));
        self.link.on_message(self.now, key(grantor), message);
    }

    fn pong(&mut self, grantor: u8) {
        self.hear(grantor, FromGrantor::Pong { in_majority: true, in_step: true, leader: LEADER });
    }

    fn reply(&mut self, grantor: u8, refusal: Option<Refusal>) {
        let result = refusal.map_or(Ok(Reply::Answer(Answer::Relays(Vec::new()))), Err);
        let id = self.ids[usize::from(grantor)];
        self.hear(grantor, FromGrantor::Reply { id, position: 1, result });
    }

    /// Lets `millis` pass, waking the link only when it says. Gives each step with its time.
    fn wait(&mut self, millis: u32) -> Vec<(u128, Step)> {
        let (start, mut steps) = (self.now, Vec::new());
        loop {
            let wake = self.link.tend(self.now, 0);
            while let Some(output) = self.link.poll_output() {
                steps.extend(self.step(output).map(|it| ((self.now - start).as_millis(), it)));
            }
            let Some(wake) = wake.filter(|at| *at <= start + millis * MS) else { break };
            self.now = wake;
        }
        self.now = start + millis * MS;
        steps
    }

    fn step(&mut self, output: Output<()>) -> Option<Step> {
        Some(match output {
            Output::Dial(member, rank) => Step::Dial(member.device.0[0], rank),
            Output::Send(to, ToGrantor::Ping) => Step::Ping(to.0[0]),
            Output::Send(DeviceId([to, ..]), ToGrantor::Call { id, call }) => {
                self.ids[usize::from(to)] = id;
                if call == Call::Query(Query::Myself) { Step::Probe(to) } else { Step::Call(to) }
            }
            Output::Reply((), result) => Step::Ended(result.err()),
            _ => return None,
        })
    }
}

#[test]
fn an_overdue_answer_probes_another_path_and_the_first_to_answer_gets_the_work() {
    for winner in [1, 2] {
        let mut device = Device::asking();
        assert_eq!(device.wait(100), [(50, Step::Ping(1)), (100, Step::Dial(2, Rank::Device))]);
        device.welcome(2);
        assert_eq!(device.wait(10), [(0, Step::Probe(2))]);
        if winner == 1 {
            device.pong(1);
            assert_eq!(device.wait(1), []);
        }
        device.reply(2, None);
        assert_eq!(device.wait(1).contains(&(0, Step::Call(2))), winner == 2);
    }
}

#[test]
fn pings_thin_out_on_a_probed_path_too() {
    let mut device = Device::asking();
    device.wait(100);
    device.welcome(2);
    let mut pings = 0;
    for _ in 0..2_500 {
        if device.wait(1).iter().any(|(_, step)| *step == Step::Ping(2)) {
            device.pong(2);
            pings += 1;
        }
    }
    assert!((1..10).contains(&pings), "{pings}");
}

#[test]
fn a_ping_that_sat_out_a_cut_does_not_hide_the_next_failure() {
    let first_ping = |quick_answers: u32| {
        let mut device = Device::asking();
        device.wait(2_900);
        device.pong(1);
        for _ in 0..=quick_answers {
            device.wait(2);
            device.reply(1, None);
            device.wait(10);
            device.call(QUESTION);
        }
        device.wait(1_000).into_iter().find(|(_, step)| *step == Step::Ping(1)).unwrap().0
    };
    assert!(first_ping(0) <= 150);
    assert_eq!(first_ping(9), 50);
}

#[test]
fn a_call_that_is_refused_as_overloaded_comes_back_ever_more_seldom() {
    let (mut device, mut repeats) = (Device::asking(), 0);
    device.reply(1, Some(Refusal::Overloaded));
    for _ in 0..6_000 {
        for (_, step) in device.wait(1) {
            match step {
                Step::Call(1) => {
                    device.reply(1, Some(Refusal::Overloaded));
                    repeats += 1;
                }
                Step::Ended(Some(Refusal::Overloaded)) => return assert_eq!(repeats, 6),
                other => panic!("{other:?}"),
            }
        }
    }
    panic!("the call never ends");
}

#[test]
fn a_follower_that_says_it_is_in_step_is_believed_for_three_seconds() {
    let (mut device, mut pings) = (Device::asking(), 0);
    for millis in 0..4_000 {
        for (_, step) in device.wait(1) {
            if step != Step::Ping(1) {
                return assert!(
                    step == Step::Dial(2, Rank::Device) && millis > 3_000 && pings < 10
                );
            }
            device.pong(1);
            pings += 1;
        }
    }
    panic!("no other follower is tried");
}

#[test]
fn a_join_waits_in_one_queue_for_as_long_as_a_crowd_lasts() {
    let mut device = Device::new();
    device.call(Call::Command(RequestId { floor: 0, nonce: 0 }, Command::Join { secret: [0; 32] }));
    let dials = [(0, Step::Dial(1, Rank::Device)), (3_000, Step::Dial(2, Rank::Spare))];
    assert_eq!(device.wait(3_010), dials);
    let busy = Failure::NoRoom(Refusal::Unavailable("too many callers".into()));
    device.link.on_dial_failed(device.now, key(2), busy);
    assert_eq!(device.wait(15_000), []);
    device.welcome(1);
    assert_eq!(device.wait(1_000), [(0, Step::Call(1)), (50, Step::Ping(1))]);
    device.reply(1, None);
    assert_eq!(device.wait(0), [(0, Step::Ended(None))]);
}
