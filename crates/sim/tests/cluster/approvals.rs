//! The two-person rule, and the authors of entries. The model checks every outcome and author.

use mendlog_base::Position;
use mendlog_ledger::{
    AccountId, Author, BankId, BankStatus, Caller, CertificateSerial, Control, Currency, Holder,
    Limit, MAX_ITEMS, MAX_PROPOSALS, Name, Operation, Outcome, Request, SetLimit, Step, Subject,
};
use mendlog_replica::{Call, Rejection};
use mendlog_sim::{Cluster, Rng, Setup, account, hold, seconds, transfer};
use mendlog_state::{Query, WriteAnswer};

use crate::fixtures::*;

/// The outcomes that the random test of this module must reach, and that other random runs do not.
pub const OUTCOMES: [Outcome; 3] = [
    Outcome::Proposed,
    Outcome::NeedsApproval,
    Outcome::ProposalNotOpen,
];

/// An operator's name, and the byte that fills its certificate's serial number.
type Person = (&'static str, u8);
const ALICE: Person = ("alice", 1);
const ALICE_AGAIN: Person = ("alice", 2);
const BOB: Person = ("bob-whose-name-is-long-1", 3);
const NOBODY: Person = ("", 4);

fn author((name, serial): Person, step: Step) -> Author {
    Author {
        certificate: CertificateSerial([serial; 20]),
        name: Name::new(name.as_bytes()),
        step,
    }
}

fn request(cluster: &mut Cluster, who: Person, step: Step, operations: &[Operation]) -> Request {
    let request = cluster.request_all(operations.iter().copied());
    request.with_author(author(who, step)).unwrap()
}

fn send(cluster: &mut Cluster, who: Person, step: Step, operations: &[Operation]) -> WriteAnswer {
    let request = request(cluster, who, step, operations);
    cluster.write(&request)
}

fn alone(cluster: &mut Cluster, who: Person, operation: Operation) -> Outcome {
    send(cluster, who, Step::Alone, &[operation]).outcomes[0]
}

#[derive(Clone)]
struct Proposal {
    position: Position,
    proposer: Person,
    operations: Vec<Operation>,
}

fn propose(cluster: &mut Cluster, proposer: Person, operations: &[Operation]) -> Proposal {
    let request = request(cluster, proposer, Step::Proposes, operations);
    let receipt = cluster.write(&request);
    assert!(receipt.outcomes.iter().all(|&it| it == Outcome::Proposed));
    Proposal {
        position: receipt.first,
        proposer,
        operations: request.operations().collect(),
    }
}

fn approve(cluster: &mut Cluster, who: Person, proposal: &Proposal) -> Outcome {
    let step = Step::Approves {
        proposal: proposal.position,
        proposer: Name::new(proposal.proposer.0.as_bytes()).unwrap(),
    };
    send(cluster, who, step, &proposal.operations).outcomes[0]
}

fn pay(amount: u64) -> Operation {
    Operation::Transfer(transfer(1, 2, amount))
}

fn rule(is_required: bool) -> Operation {
    Operation::Control(Control::RequireApproval { is_required })
}

fn access(subject: Subject, is_allowed: bool) -> Operation {
    Operation::Control(Control::SetAccess {
        subject,
        is_allowed,
    })
}

fn subjects(who: Person) -> [Subject; 2] {
    let Author {
        name, certificate, ..
    } = author(who, Step::Alone);
    [
        Holder::Operator(name).into(),
        Subject::Certificate(certificate),
    ]
}

fn withdraw(proposal: &Proposal) -> Operation {
    Operation::Control(Control::WithdrawProposal(proposal.position))
}

/// One operation of each kind that the rule covers. The last lifts the rule.
fn covered() -> Vec<Operation> {
    let bank = BankId(77);
    let controls = [
        Control::SetLimit(SetLimit {
            bank: Some(bank),
            limit: Limit::OpenHolds,
            value: Some(5),
        }),
        Control::SetOverdraftLimit {
            account: AccountId(2),
            limit: 9,
        },
        Control::SetNetDebitCap {
            bank,
            currency: Currency(*b"GBP"),
            cap: Some(5),
        },
        Control::SetAccountRange { bank, range: None },
        Control::CloseCycle { cycle: 0 },
        Control::SetBankStatus {
            bank,
            status: BankStatus::Releasing,
        },
    ];
    let mut all = vec![
        pay(1),
        Operation::Transfer(hold(1, 2, 1, 1)),
        Operation::Account(account(777)),
    ];
    all.extend(controls.map(Operation::Control));
    all.extend([access(subjects(BOB)[0], true), rule(false)]);
    all
}

fn under_the_rule(mut cluster: Cluster) -> Cluster {
    assert_eq!(alone(&mut cluster, ALICE, rule(true)), Outcome::Accepted);
    cluster
}

#[test]
fn what_the_rule_covers_runs_only_when_a_second_person_approves_and_only_once() {
    let cluster = &mut under_the_rule(six());
    for operation in covered() {
        for who in [ALICE, NOBODY] {
            assert_eq!(
                alone(cluster, who, operation),
                Outcome::NeedsApproval,
                "{operation:?}"
            );
        }
        let own = propose(cluster, ALICE, &[operation]);
        assert_eq!(approve(cluster, ALICE_AGAIN, &own), Outcome::NeedsApproval);

        let proposal = propose(cluster, ALICE, &[operation]);
        assert_eq!(
            approve(cluster, BOB, &proposal),
            Outcome::Accepted,
            "{operation:?}"
        );
        let again = match operation {
            Operation::Transfer(_) => Outcome::DuplicateId,
            _ => Outcome::ProposalNotOpen,
        };
        assert_eq!(approve(cluster, BOB, &proposal), again);
    }
    assert_eq!(alone(cluster, NOBODY, pay(2)), Outcome::Accepted);
    assert_eq!(cluster.balance(2), 3);
    cluster.assert_guarantees_hold();
}

#[test]
fn an_approval_runs_nothing_but_what_an_open_proposal_says() {
    let cluster = &mut under_the_rule(six());
    let spoilers: [fn(&mut Cluster, &mut Proposal); 7] = [
        |_, it| it.operations = vec![pay(1000)],
        |_, it| it.proposer = ("carol", 9),
        |cluster, it| _ = alone(cluster, NOBODY, withdraw(it)),
        |cluster, _| _ = alone(cluster, BOB, access(subjects(ALICE)[0], false)),
        |cluster, _| _ = alone(cluster, BOB, access(subjects(ALICE)[1], false)),
        |cluster, _| (0..MAX_PROPOSALS).for_each(|_| _ = propose(cluster, BOB, &[pay(1)])),
        |cluster, _| {
            // Running replicas do not believe a jump, and a stop of over a day needs the operator.
            for _ in 0..2 {
                cluster
                    .stop(ALL)
                    .jump_clock(ALL, 12 * 3600)
                    .reboot(ALL)
                    .settle()
                    .run_for(seconds(5));
                alone(cluster, BOB, rule(true));
            }
        },
    ];
    for (nth, spoil) in spoilers.into_iter().enumerate() {
        let mut proposal = propose(cluster, ALICE, &[pay(1)]);
        spoil(cluster, &mut proposal);
        cluster.read(Query::Approvals);
        assert_eq!(
            approve(cluster, BOB, &proposal),
            Outcome::ProposalNotOpen,
            "case {nth}"
        );
    }
    assert_eq!(cluster.balance(2), 0);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_request_number_that_proposed_cannot_be_used_to_pay() {
    let cluster = &mut six();
    let proposal = request(cluster, ALICE, Step::Proposes, &[pay(1)]);
    assert_eq!(cluster.write(&proposal), cluster.write(&proposal));
    let payment = proposal.with_author(author(ALICE, Step::Alone)).unwrap();
    assert_eq!(
        cluster.ask(B, Call::Write(payment)).err(),
        Some(Rejection::NumberUsed)
    );
    cluster.assert_guarantees_hold();
}

#[test]
fn the_rule_and_the_largest_proposal_reach_a_new_disk_in_a_checkpoint() {
    let cluster = &mut under_the_rule(six_tiny());
    let proposal = propose(cluster, BOB, &vec![pay(1); MAX_ITEMS]);
    while cluster.status(A).checkpoint <= proposal.position {
        cluster.commit_all([pay(1); 500]);
    }
    cluster.stop(ALL).start(ALL).settle();
    cluster.stop([F]).wipe([F]).start([F]).assert_converges();

    assert!(
        cluster
            .ask(F, Call::Read(Caller::Operator, Query::Approvals))
            .is_ok()
    );
    assert_eq!(alone(cluster, BOB, pay(1)), Outcome::NeedsApproval);
    assert_eq!(approve(cluster, ALICE, &proposal), Outcome::Accepted);
    assert_eq!(cluster.balance(2), MAX_ITEMS as i64);
    cluster.assert_guarantees_hold();
}

#[test]
fn a_ledger_with_a_standby_and_an_open_proposal_starts_from_its_checkpoint() {
    let cluster = &mut under_the_rule(Cluster::with(Setup {
        spares: 1,
        ..Setup::of(6).tiny()
    }));
    cluster.add_standbys(6..7);
    let proposal = propose(cluster, BOB, &[pay(7)]);
    while (0..6).any(|it| cluster.status(it).checkpoint <= proposal.position) {
        cluster.commit_all([pay(1); 500]);
    }
    cluster.stop(0..7).start(0..7).settle();

    assert_eq!(approve(cluster, ALICE, &proposal), Outcome::Accepted);
    assert_eq!(cluster.balance(2), 7);
    cluster.assert_converges().assert_guarantees_hold();
}

#[test]
fn random_operators_agree_with_the_model_while_replicas_fail() {
    let mut outcomes = Vec::new();
    for seed in 0..8 {
        let rng = &mut Rng::new(seed);
        let cluster = &mut under_the_rule(six_tiny());
        let mut proposals = vec![propose(cluster, ALICE, &[pay(1)])];
        for _ in 0..150 {
            let who = rng.of(&[ALICE, ALICE_AGAIN, BOB]);
            let operations = vec![rng.of(&covered()); rng.of(&[1, 1, 2, 150])];
            let recent = proposals[proposals.len() - 1 - rng.below(proposals.len().min(3))].clone();
            match rng.below(12) {
                0..3 => proposals.push(propose(cluster, who, &operations)),
                3..6 => _ = approve(cluster, who, &recent),
                6 => _ = send(cluster, rng.of(&[who, NOBODY]), Step::Alone, &operations),
                7 => {
                    _ = send(
                        cluster,
                        who,
                        Step::Alone,
                        &[rule(false), rule(true), withdraw(&recent)],
                    )
                }
                8 => _ = alone(cluster, BOB, access(rng.of(&subjects(who)), false)),
                9 => _ = cluster.read(Query::Approvals),
                10 => {
                    let feed = Query::Log {
                        after: Position(recent.position.0 - 1),
                        limit: 200,
                    };
                    cluster.call(A, Call::Read(Caller::Bank(account(1).bank), feed));
                }
                _ => {
                    let unanswered = request(cluster, who, Step::Proposes, &operations);
                    let victim = cluster.primary();
                    cluster.call(B, Call::Write(unanswered));
                    cluster.run_for(mendlog_sim::millis(rng.within(0..=8)));
                    cluster.crash([victim]).start([victim]);
                }
            }
        }
        cluster.assert_guarantees_hold();
        outcomes.extend(
            cluster
                .read_log()
                .iter()
                .filter_map(|it| Some(it.result?.1)),
        );
    }
    assert!(OUTCOMES.iter().all(|it| outcomes.contains(it)));
}
