//! The link by itself: each story gives it events, and reads what it asks for. Grantor 0 leads.
//! `crates/grantor/tests/group` runs it against real grantors.

use std::time::{Duration, Instant};

use countdown_link::{Distances, Failure, Link, Output, Rank};
use countdown_model::check::{Check, Checked};
use countdown_model::command::{Command, Done, RequestId};
use countdown_model::distance::Millis;
use countdown_model::group::{Call, Endpoint, FromGrantor, Leader, Reply, ToGrantor};
use countdown_model::query::{Answer, Query};
use countdown_model::refill::{Batch, Notice};
use countdown_model::{DeviceId, Refusal};

const MS: Duration = Duration::from_millis(1);
const LEADER: Option<Leader> = Some(Leader { device: key(0), term: 1 });
const QUESTION: Call = Call::Query(Query::Relays);
const JOIN: Call =
    Call::Command(RequestId { floor: 0, nonce: 0 }, Command::Join { secret: [0; 32] });

const fn key(grantor: u8) -> DeviceId {
    DeviceId([grantor; 32])
}

/// What the link asked for.
#[derive(Debug, PartialEq)]
enum Step {
    Dial(u8, Rank),
    Call(u8),
    Probe(u8),
    Position(u8),
    Ping(u8),
    Ended(Option<Refusal>),
}

struct Device {
    link: Link<()>,
    now: Instant,
    /// The id of the last call that each grantor had.
    ids: [u64; 3],
    position_id: u64,
}

impl Device {
    /// It tries the grantors in their order.
    fn new() -> Self {
        let now = Instant::now();
        let mut link = Link::new(now, Some(key(0)), true, Box::new(|| u64::MAX));
        link.set_members(&[0, 1, 2].map(|it| Endpoint { device: key(it), address: String::new() }));
        Self { link, now, ids: [0; 3], position_id: 0 }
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

    fn tell_position(&mut self, grantor: u8, position: u64) {
        let result = Ok(Reply::Done(Done::Ok));
        self.hear(grantor, FromGrantor::Reply { id: self.position_id, position, result });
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

    /// Ends each dial to a grantor as `fate` says, and after how many milliseconds, until a call ends.
    /// Gives the seconds that took, and the refusal.
    fn dial_until_ended(
        &mut self,
        fate: fn(u8) -> (u32, Option<Failure>),
    ) -> (u32, Option<Refusal>) {
        let mut dials = Vec::new();
        for millis in (0..).step_by(10) {
            for (_, step) in self.wait(10) {
                match step {
                    Step::Dial(to, _) => dials.push((millis + fate(to).0, to)),
                    Step::Call(to) => self.reply(to, None),
                    Step::Ended(refusal) => return (millis / 1_000, refusal),
                    _ => {}
                }
            }
            for (_, to) in dials.extract_if(.., |(at, _)| *at <= millis) {
                match fate(to).1 {
                    Some(failure) => self.link.on_dial_failed(self.now, key(to), failure),
                    None => self.welcome(to),
                }
            }
        }
        unreachable!()
    }

    fn step(&mut self, output: Output<()>) -> Option<Step> {
        Some(match output {
            Output::Dial(member, rank) => Step::Dial(member.device.0[0], rank),
            Output::Send(to, ToGrantor::Ping) => Step::Ping(to.0[0]),
            Output::Send(to, ToGrantor::Call { id, call: Call::Status }) => {
                self.position_id = id;
                Step::Position(to.0[0])
            }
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

/// A command waits at a grantor that answers pings, and whose log grows for `growing_s`. Gives the
/// second in which it is refused.
fn second_of_refusal((dial_ms, growing_s): (u32, u64)) -> u64 {
    let mut device = Device::new();
    let start = device.now;
    device.call(Call::Command(RequestId { floor: 0, nonce: 0 }, Command::EndRun { run: 1 }));
    device.wait(dial_ms);
    device.welcome(1);
    loop {
        let steps = device.wait(10);
        let second = (device.now - start).as_secs();
        for (_, step) in steps {
            match step {
                Step::Ping(to) => device.pong(to),
                Step::Position(to) => device.tell_position(to, second.min(growing_s)),
                Step::Ended(refusal) => {
                    assert_eq!(refusal, Some(Refusal::Overloaded));
                    return second;
                }
                _ => {}
            }
        }
    }
}

#[test]
fn a_command_waits_for_as_long_as_the_log_grows_but_not_for_ever() {
    assert_eq!([(0, 0), (0, 30), (0, 1_000)].map(second_of_refusal), [6, 36, 120]);
    assert_eq!([(5_900, 0), (5_900, 30)].map(second_of_refusal), [8, 36]);
}

#[test]
fn a_command_after_an_idle_spell_leaves_only_once_the_link_has_heard_a_position() {
    let command = || Call::Command(RequestId { floor: 0, nonce: 0 }, Command::EndRun { run: 1 });
    let mut connected = Device::asking();
    connected.reply(1, None);
    connected.wait(15_000);
    connected.call(command());
    assert_eq!(connected.wait(0), [(0, Step::Position(1))]);
    connected.tell_position(1, 9);
    assert_eq!(connected.wait(0), [(0, Step::Call(1))]);

    for (idle, calls_behind_hello) in [(14_000, 1), (15_000, 0)] {
        let mut dialling = Device::new();
        dialling.now += idle * MS;
        dialling.call(command());
        dialling.wait(0);
        assert_eq!(dialling.link.on_handshake(dialling.now, key(1), 9).len(), calls_behind_hello);
    }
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
    device.call(JOIN);
    let dials = [(0, Step::Dial(1, Rank::Join)), (3_000, Step::Dial(2, Rank::Spare))];
    assert_eq!(device.wait(3_010), dials);
    let busy = Failure::NoRoom(Refusal::Unavailable("too many callers".into()));
    device.link.on_dial_failed(device.now, key(2), busy);
    assert_eq!(device.wait(15_000), []);
    device.welcome(1);
    assert_eq!(device.wait(3_060), [(0, Step::Call(1)), (3_050, Step::Ping(1))]);
    device.reply(1, None);
    assert_eq!(device.wait(0), [(0, Step::Ended(None))]);
}

#[test]
fn a_join_behind_a_crowd_stays_at_its_grantor_and_sends_little() {
    for grantor in [0, 1] {
        let mut device = Device::new();
        device.call(JOIN);
        device.welcome(grantor);
        for _ in 0..6 {
            let mut steps = Vec::new();
            for _ in 0..500 {
                for (_, step) in device.wait(10) {
                    (step == Step::Ping(grantor)).then(|| device.pong(grantor));
                    steps.push(step);
                }
            }
            assert_eq!(steps, [Step::Call(grantor), Step::Ping(grantor), Step::Ping(grantor)]);
            device.reply(grantor, Some(Refusal::Overloaded));
        }
    }
}

#[test]
fn calls_go_behind_only_the_first_hello_and_again_to_another_that_welcomes_first() {
    for (first, repeats) in [(1, vec![]), (2, vec![(0, Step::Call(2))])] {
        let mut device = Device::new();
        device.call(QUESTION);
        device.wait(200);
        let sent = [1, 2].map(|to| device.link.on_handshake(device.now, key(to), 0).len());
        assert_eq!(sent, [1, 0]);
        device.welcome(first);
        assert_eq!(device.wait(0), repeats);
        assert_eq!(device.wait(50), [(50, Step::Ping(first))]);
    }
}

#[test]
fn a_join_says_no_majority_only_once_every_grantor_has_failed_it() {
    let join = |fate| {
        let mut device = Device::new();
        device.call(JOIN);
        device.dial_until_ended(fate)
    };
    let in_a_queue = join(|_| (9_000, None));
    let past_frozen_followers =
        join(|to| if to == 0 { (0, None) } else { (9_000, Some(Failure::TimedOut)) });
    assert_eq!((in_a_queue.1, past_frozen_followers.1), (None, None));
    assert_eq!(join(|_| (0, Some(Failure::Lost))), (5, Some(Refusal::NoMajority)));
    let (seconds, refusal) = join(|_| (3_000, Some(Failure::Lost)));
    assert!(seconds < 10 && refusal == Some(Refusal::NoMajority), "{seconds}");
    assert_eq!(join(|_| (3_000, Some(Failure::TimedOut))), (119, Some(Refusal::NoMajority)));
}

#[test]
fn a_call_does_not_count_the_time_in_which_its_process_was_stopped() {
    let mut device = Device::asking();
    device.now += 15_000 * MS;
    assert_eq!(device.wait(0), [(0, Step::Ping(1))]);
    device.reply(1, None);
    assert_eq!(device.wait(0), [(0, Step::Ended(None))]);
}

#[test]
fn a_stop_just_after_a_call_on_a_quiet_link_takes_none_of_its_time() {
    let mut device = Device::new();
    device.call(QUESTION);
    device.now += 25_000 * MS;
    assert_eq!(device.wait(0), [(0, Step::Dial(1, Rank::Device))]);
}

#[test]
fn a_leader_that_answers_batches_and_commits_none_is_asked_whether_it_has_a_majority() {
    for (followers_answer, has_majority) in [(false, false), (true, false), (true, true)] {
        let mut device = Device::new();
        device.link.is_peer = true;
        (0..3).for_each(|grantor| device.welcome(grantor));
        device.wait(0);
        let mut send = |sequence, logged, in_majority| {
            device.link.refill(device.now, Batch { sequence, ..Batch::default() });
            let notice =
                Notice { answers: Some(sequence), follows: true, logged, ..Notice::default() };
            device.hear(0, FromGrantor::Notice { position: 1, notice });
            let is_cut_off = device.link.cut_off_at(device.now).is_some_and(|at| at <= device.now);
            for (_, step) in device.wait(10) {
                if let Step::Ping(to) = step
                    && (to == 0 || followers_answer)
                {
                    device
                        .hear(to, FromGrantor::Pong { in_majority, in_step: true, leader: LEADER });
                }
            }
            is_cut_off
        };
        // A grantor believes in its majority for 700 ms, and a read waits for 1.5 s.
        let verdicts = Vec::from_iter((1..200).map(|at| send(at, 0, has_majority || at < 70)));
        assert!(verdicts[145..].iter().all(|is_cut_off| *is_cut_off != has_majority));
        assert!(!send(200, 199, true), "a commit shows a majority");
    }
}

#[test]
fn a_silent_merger_is_left_though_answered_checks_keep_pings_away() {
    let mut device = Device::new();
    device.link.is_peer = true;
    device.welcome(0);
    device.wait(0);
    device.link.on_seated(true);
    device.link.refill(device.now, Batch { sequence: 1, ..Batch::default() });
    let left = (1..1_000).find(|&number| {
        device.now += MS;
        device.link.check(device.now, Check { run: 1, number });
        let answer = Checked { run: 1, number, gap_us: 0, stopped: Some(Vec::new()) };
        device.hear(0, FromGrantor::Checked(answer));
        device.link.tend(device.now, 0);
        let outputs = Vec::from_iter(std::iter::from_fn(|| device.link.poll_output()));
        outputs.iter().any(|output| matches!(output, Output::Seat(None)))
    });
    assert!(left.is_some(), "the merger was kept for a second");
}

#[test]
fn a_question_that_leads_to_a_revocation_dials_ahead_of_a_crowd() {
    let mut device = Device::new();
    device.link.ends_access = true;
    device.call(QUESTION);
    assert_eq!(device.wait(0), [(0, Step::Dial(1, Rank::Command))]);
}

/// The first dial to `working` times out, as at a paused process. All those to the others do too if
/// they `hang`, and else fail as at a machine that is off. Every failure takes three seconds.
fn is_dialled_again(working: u8, hang: bool) -> bool {
    let (mut device, mut out, mut tried) = (Device::new(), [None; 3], false);
    device.call(QUESTION);
    for millis in 0..60_000 {
        for (_, step) in device.wait(1) {
            match step {
                Step::Dial(grantor, _) if grantor == working && tried => return true,
                Step::Dial(grantor, _) => out[usize::from(grantor)] = Some(millis + 3_000),
                _ => device.call(QUESTION),
            }
        }
        for grantor in 0..3 {
            if out[usize::from(grantor)].take_if(|end| *end == millis).is_some() {
                tried |= grantor == working;
                let timed_out = hang || grantor == working;
                let failure = if timed_out { Failure::TimedOut } else { Failure::Lost };
                device.link.on_dial_failed(device.now, key(grantor), failure);
            }
        }
    }
    false
}

#[test]
fn a_grantor_that_once_was_slow_is_tried_again_however_the_others_fail() {
    for hang in [false, true] {
        assert_eq!([0, 1, 2].map(|it| is_dialled_again(it, hang)), [true; 3], "hang: {hang}");
    }
}

#[test]
fn word_of_an_earlier_commit_does_not_end_the_doubt_about_a_later_one() {
    for (logged, is_asked) in [(1, true), (2, false)] {
        let mut device = Device::new();
        device.link.is_peer = true;
        device.welcome(0);
        device.wait(0);
        let answer = Notice { answers: Some(2), follows: true, ..Notice::default() };
        for notice in [answer, Notice { logged, ..Notice::default() }] {
            device.hear(0, FromGrantor::Notice { position: 1, notice });
        }
        assert_eq!(device.wait(300).iter().any(|(_, step)| *step == Step::Ping(0)), is_asked);
    }
}

#[test]
fn a_join_that_has_met_a_slow_grantor_outlasts_the_dials_that_a_full_backlog_drops() {
    let mut device = Device::new();
    device.call(JOIN);
    device.wait(3_000);
    device.link.on_dial_failed(device.now, key(1), Failure::TimedOut);
    assert!(device.dial_until_ended(|_| (3_000, Some(Failure::Lost))).0 > 100);
}

#[test]
fn an_answer_to_a_question_shows_no_majority_but_has_the_grantor_asked_again() {
    for in_majority in [false, true] {
        let mut device = Device::asking();
        let is_cut_off = |it: &Device| it.link.cut_off_at(it.now).is_some_and(|at| at <= it.now);
        let pong = |in_majority| FromGrantor::Pong { in_majority, in_step: false, leader: LEADER };
        device.wait(50);
        device.hear(1, pong(false));
        device.reply(1, None);
        assert!(is_cut_off(&device));
        assert!(device.wait(0).contains(&(0, Step::Ping(1))));
        device.hear(1, pong(in_majority));
        assert_eq!(is_cut_off(&device), !in_majority);
        assert_eq!(device.wait(1_000), []);
    }
}

#[test]
fn a_leaders_word_that_it_has_no_majority_outweighs_what_the_others_said_before() {
    for follower_answers in [false, true] {
        let mut device = Device::new();
        device.link.is_peer = true;
        device.welcome(0);
        // This welcome sat out a pause, so the path would count as silent only after seconds.
        device.link.on_welcome(device.now, key(1), 2_000 * MS, LEADER);
        device.wait(0);
        device.link.refill(device.now, Batch { sequence: 1, ..Batch::default() });
        device.wait(50);
        let notice = Notice { answers: Some(1), ..Notice::default() };
        device.hear(0, FromGrantor::Notice { position: 1, notice });
        device.hear(0, FromGrantor::Pong { in_majority: false, in_step: false, leader: LEADER });
        assert!(device.wait(0).contains(&(0, Step::Ping(1))));
        follower_answers.then(|| device.pong(1));
        assert_eq!(device.link.cut_off_at(device.now), (!follower_answers).then_some(device.now));
        // The follower may be about to miss the leader too.
        assert_eq!(device.wait(200).contains(&(200, Step::Ping(1))), follower_answers);
    }
}

#[test]
fn a_join_keeps_its_place_in_a_queue_and_its_time_if_it_is_hung_up_on_after_a_long_wait() {
    let has_ended =
        |steps: Vec<(u128, Step)>| steps.iter().any(|it| matches!(it.1, Step::Ended(_)));
    for (has_socket, waited, goes_on) in [(false, 0, false), (true, 0, false), (true, 4_000, true)]
    {
        let mut device = Device::new();
        device.call(JOIN);
        device.wait(0);
        (0..3).for_each(|to| device.link.on_dial_failed(device.now, key(to), Failure::Lost));
        let [(_, Step::Dial(to, _)), ..] = device.wait(250)[..] else { panic!("no further dial") };
        has_socket.then(|| device.link.on_socket(device.now, key(to)));
        assert_eq!(has_ended(device.wait(10_000)), !has_socket);
        if has_socket {
            device.welcome(to);
            for _ in 0..waited / 50 {
                device.wait(50);
                device.pong(to);
            }
            device.link.on_closed(device.now, key(to), Failure::Lost);
            assert_eq!(has_ended(device.wait(100_000)), !goes_on);
        }
    }
}

#[test]
fn a_join_whose_dials_nothing_answers_goes_on_until_a_grantor_denies_its_majority() {
    let mut device = Device::new();
    device.call(JOIN);
    let all_dropped = device.dial_until_ended(|_| (3_000, Some(Failure::Unanswered)));
    assert_eq!(all_dropped, (119, Some(Refusal::NoMajority)));

    let mut device = Device::new();
    device.call(JOIN);
    device.wait(3_000);
    device.link.on_dial_failed(device.now, key(1), Failure::Unanswered);
    device.welcome(2);
    device.link.on_dial_failed(device.now, key(0), Failure::Unanswered);
    device.wait(2_000);
    device.hear(2, FromGrantor::Pong { in_majority: false, in_step: false, leader: LEADER });
    assert!(device.wait(1_000).contains(&(1_000, Step::Ended(Some(Refusal::NoMajority)))));
}

#[test]
fn a_join_beside_frozen_grantors_ends_once_the_third_has_denied_its_majority_for_six_seconds() {
    for (denies_for, ends_after) in [(5, None), (60, Some(6))] {
        let mut device = Device::new();
        device.call(JOIN);
        device.wait(3_000);
        (0..2).for_each(|to| device.link.on_dial_failed(device.now, key(to), Failure::TimedOut));
        device.welcome(2);
        let ended = (0..600).find(|tenths| {
            let in_majority = tenths / 10 % (denies_for + 1) == denies_for;
            device.hear(2, FromGrantor::Pong { in_majority, in_step: false, leader: LEADER });
            device.wait(100).iter().any(|(_, it)| *it == Step::Ended(Some(Refusal::NoMajority)))
        });
        assert_eq!(ended.map(|tenths| (tenths + 1) / 10), ends_after);
    }
}

#[test]
fn a_call_that_lost_its_place_at_a_full_grantor_names_the_limit_unless_it_gets_another() {
    let mut device = Device::asking();
    device.hear(1, FromGrantor::Evicted);
    let refusal = device.dial_until_ended(|_| (0, Some(Failure::Lost))).1.unwrap();
    assert!(refusal.to_string().contains("at its limit of connections"), "{refusal}");

    let mut device = Device::asking();
    device.hear(1, FromGrantor::Evicted);
    assert_eq!(device.dial_until_ended(|_| (0, None)), (0, None));
}

#[test]
fn a_grantor_that_owes_an_answer_gets_no_check_while_another_owes_none() {
    let mut device = Device::new();
    (0..3).for_each(|grantor| device.welcome(grantor));
    let asked = [1, 2, 3, 4].map(|number| {
        device.link.check(device.now, Check { run: 1, number });
        let Some(Output::Send(DeviceId([to, ..]), _)) = device.link.poll_output() else {
            panic!("no check was sent");
        };
        to
    });
    assert_eq!(asked, [0, 1, 2, 0]);
}

#[test]
fn checks_go_to_each_grantor_in_turn_and_pass_over_one_that_fails_until_it_is_well() {
    for declines in [false, true] {
        let (mut device, mut numbers) = (Device::new(), 1..);
        (0..3).for_each(|grantor| device.welcome(grantor));
        // Grantor 1 never passes a check.
        let mut check = |device: &mut Device| {
            let number = numbers.next().unwrap();
            device.link.check(device.now, Check { run: 1, number });
            let Some(Output::Send(DeviceId([to, ..]), _)) = device.link.poll_output() else {
                panic!("no check was sent");
            };
            if to != 1 || declines {
                let stopped = (to != 1).then(Vec::new);
                device
                    .hear(to, FromGrantor::Checked(Checked { run: 1, number, gap_us: 0, stopped }));
                assert!(matches!(device.link.poll_output(), Some(Output::Checked(_))));
            }
            to
        };
        assert_eq!([(); 8].map(|()| check(&mut device)), [0, 1, 2, 0, 2, 0, 2, 0]);
        device.pong(1);
        assert_eq!(check(&mut device), 1);
    }
}

#[test]
fn a_command_that_a_grantor_has_read_stays_undecided_whoever_turns_the_device_away_later() {
    let held_back = |_| (10, Some(Failure::Refused(Refusal::Unavailable("held back".into()))));
    let stop = Command::Receive { share: "reel".parse().unwrap(), scope: None };
    let command = Call::Command(RequestId { floor: 0, nonce: 0 }, stop);
    for (call, was_read, is_undecided) in
        [(command.clone(), true, true), (command, false, false), (QUESTION, true, false)]
    {
        let mut device = Device::new();
        device.call(call);
        device.wait(0);
        assert_eq!(device.link.on_handshake(device.now, key(0), 1).len(), 1);
        for grantor in 0..3 {
            let failure = if was_read { Failure::Lost } else { held_back(0).1.unwrap() };
            device.link.on_dial_failed(device.now, key(grantor), failure);
        }
        let refusal = device.dial_until_ended(held_back).1.unwrap();
        assert_eq!(refusal.is_undecided(), is_undecided, "{refusal}");
    }
}

/// Each step of the first dial takes as many milliseconds as `steps` says, and no other dial is
/// answered. Gives the seconds until a question ends, and its refusal.
fn ask_over_a_dial(steps: &[u32]) -> (u64, Option<Refusal>) {
    let mut device = Device::new();
    let began = device.now;
    device.call(QUESTION);
    for (place, millis) in steps.iter().chain(&[60_000]).enumerate() {
        let from = device.now - began;
        for (at, step) in device.wait(*millis) {
            if let Step::Ended(refusal) = step {
                return ((from + at as u32 * MS).as_secs(), refusal);
            }
        }
        match place {
            0 => device.link.on_socket(device.now, key(1)),
            1 => drop(device.link.on_handshake(device.now, key(1), 0)),
            2 => device.link.on_welcome(device.now, key(1), *millis * MS, LEADER),
            _ => device.reply(1, None),
        }
    }
    panic!("the question never ended");
}

#[test]
fn a_call_sits_out_a_path_with_a_full_queue_but_not_for_ever() {
    assert_eq!(ask_over_a_dial(&[1_500, 4_500, 1_500, 3_000]), (10, None));
    assert_eq!(ask_over_a_dial(&[1_500]), (31, Some(Refusal::NoMajority)));
}

#[test]
fn a_hang_up_right_behind_a_slow_handshake_does_not_pass_for_a_quick_path() {
    let mut device = Device::new();
    device.call(QUESTION);
    device.wait(1_500);
    device.link.on_socket(device.now, key(1));
    device.wait(7_000);
    device.link.on_handshake(device.now, key(1), 0);
    device.link.on_dial_failed(device.now, key(1), Failure::Lost);
    assert!(!device.wait(20_000).iter().any(|(_, step)| matches!(step, Step::Ended(_))));
}

#[test]
fn a_lost_packet_a_frozen_grantor_or_a_distant_one_earns_a_call_no_time() {
    for steps in [&[1_000, 1][..], &[1], &[1, 2_500], &[200, 200], &[]] {
        assert_eq!(ask_over_a_dial(steps), (6, Some(Refusal::NoMajority)), "{steps:?}");
    }
}

#[test]
fn a_question_just_after_a_command_is_left_undecided_and_a_later_one_gets_the_grantors_reason() {
    let rebooted = || Refusal::Unavailable("it has rebooted".into());
    for (pause_ms, refusal) in [(0, Refusal::NoMajority), (4_000, rebooted())] {
        let mut device = Device::new();
        device.call(Call::Command(RequestId { floor: 0, nonce: 0 }, Command::EndRun { run: 1 }));
        device.welcome(1);
        device.wait(0);
        let (id, result) = (device.ids[1], Ok(Reply::Done(Done::Ok)));
        device.hear(1, FromGrantor::Reply { id, position: 1, result });
        assert_eq!(device.wait(pause_ms), [(0, Step::Ended(None))]);

        device.call(QUESTION);
        device.hear(1, FromGrantor::Closing(rebooted()));
        assert!(device.wait(6_000).contains(&(6_000, Step::Ended(Some(refusal)))));
    }
}

#[test]
fn a_join_at_a_grantor_that_freezes_ends_at_another_well_within_a_calls_limit() {
    let mut device = Device::new();
    device.call(JOIN);
    device.welcome(1);
    let steps = device.wait(3_100);
    assert!(matches!(steps[..], [.., (3_100, Step::Dial(2, _))]), "{steps:?}");
    device.welcome(2);
    assert_eq!(device.wait(0), [(0, Step::Probe(2))]);
    device.reply(2, None);
    assert_eq!(device.wait(0), [(0, Step::Call(2))]);
    device.reply(2, None);
    assert_eq!(device.wait(0), [(0, Step::Ended(None))]);
}

#[test]
fn a_spare_path_is_asked_how_it_stands_when_it_takes_the_work() {
    let mut device = Device::new();
    device.call(QUESTION);
    device.wait(0);
    // Its handshake sat out a fault, and it knows no leader yet.
    device.welcome(0);
    device.link.on_welcome(device.now, key(1), 55 * MS, None);
    device.wait(0);
    device.reply(0, None);
    device.wait(1_000);

    device.hear(1, FromGrantor::Leader(LEADER));
    assert_eq!(device.wait(1), [(0, Step::Ping(1))]);
    device.hear(1, FromGrantor::Pong { in_majority: true, in_step: false, leader: LEADER });
    device.call(QUESTION);
    let search = (100, Step::Dial(2, Rank::Device));
    assert_eq!(device.wait(100), [(0, Step::Call(1)), (50, Step::Ping(1)), search]);
}

/// A peer that is so many milliseconds from each grantor, as each is from a majority.
fn peer_at(distances: [(u32, u16); 3]) -> Device {
    let mut device = Device::new();
    for (grantor, (distance, majority)) in (0..).zip(distances) {
        device.link.on_distance(key(grantor), distance * MS);
        device.welcome(grantor);
        device.hear(grantor, FromGrantor::MajorityDistance(Millis(majority)));
    }
    device
}

/// Sends a check every 10 ms. Gives the grantor of each, which answers 40 ms later if it `works`.
fn check_for_a_second(device: &mut Device, works: impl Fn(u8) -> bool) -> Vec<u8> {
    let mut asked = Vec::new();
    for number in 0..100u64 {
        device.now += 10 * MS;
        if let Some(number) = number.checked_sub(4).filter(|it| works(asked[*it as usize])) {
            let answer = Checked { run: 1, number, gap_us: 0, stopped: Some(Vec::new()) };
            device.hear(asked[number as usize], FromGrantor::Checked(answer));
            device.link.poll_output();
        }
        device.link.check(device.now, Check { run: 1, number });
        let Some(Output::Send(DeviceId([to, ..]), _)) = device.link.poll_output() else { panic!() };
        asked.push(to);
    }
    asked
}

#[test]
fn checks_keep_to_the_shortest_ways_to_a_majority() {
    let asked = |distances| check_for_a_second(&mut peer_at(distances), |_| true);
    assert_eq!(asked([(80, 80), (0, 40), (40, 40)]), [1; 100]);
    assert_eq!(asked([(40, 0), (0, 80), (41, 0)]), [0, 2].repeat(50), "the nearest is no quicker");
}

#[test]
fn checks_turn_to_a_longer_way_while_the_shortest_is_overdue() {
    let asked = check_for_a_second(&mut peer_at([(80, 80), (0, 40), (40, 40)]), |it| it != 1);
    assert_eq!(asked[..9], [1; 9]);
    assert!(asked[9..].chunks(3).all(|it| it.contains(&2) || it.len() < 3), "{asked:?}");
    assert!(!asked.contains(&0));
}

/// Each process of one home makes a call, at grantors that are so many milliseconds away. A dial takes
/// three round trips. Gives the grantor that got each call, and the milliseconds that it waited.
fn processes_at(distances: [u32; 3], known: &mut Distances) -> [(u8, u32); 4] {
    [(); 4].map(|()| {
        let (mut device, mut dials) = (Device::new(), Vec::new());
        device.link.set_distances(known.clone());
        device.call(QUESTION);
        for millis in 0.. {
            for (_, step) in device.wait(1) {
                match step {
                    Step::Dial(to, _) => dials.push((millis + 3 * distances[usize::from(to)], to)),
                    Step::Call(to) => {
                        *known = device.link.distances().clone();
                        return (to, millis - 1);
                    }
                    _ => {}
                }
            }
            for (_, to) in dials.extract_if(.., |(at, _)| *at <= millis) {
                device.link.on_distance(key(to), distances[usize::from(to)] * MS);
                device.welcome(to);
            }
        }
        unreachable!()
    })
}

#[test]
fn a_home_learns_to_dial_the_nearest_follower_and_else_a_leader_that_is_nearer() {
    let settled = |distances| processes_at(distances, &mut Distances::default())[3];
    assert_eq!(settled([0, 0, 0]), (1, 0));
    assert_eq!(settled([0, 20, 0]), (2, 0));
    assert_eq!(settled([0, 150, 0]), (2, 0), "a dial that is outrun is never measured");
    assert_eq!(settled([0, 40, 80]), (0, 0));
    assert_eq!(settled([0, 150, 300]), (0, 0));
    assert_eq!(settled([40, 40, 40]), (1, 120), "the leader is spared unless it is nearer");
}

#[test]
fn a_home_that_has_moved_learns_anew() {
    let mut known = Distances::default();
    assert_eq!(processes_at([40, 40, 20], &mut known)[3].0, 2);
    assert_eq!(processes_at([80, 0, 80], &mut known)[3], (1, 0));
}
