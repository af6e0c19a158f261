//! The load generator of the flow control tests: banks that send transfers to a simulated cluster,
//! and a record of when each request was answered.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use mendlog_base::ReplicaId;
use mendlog_ledger::{
    Account, Annex, BankId, Caller, ClientId, Operation, Request, RequestId, Transfer, TransferId,
};
use mendlog_replica::{Call, CallToken, Rejection};

use crate::{Cluster, Rng, account, millis, transfer};

/// A bank sends no further request while it has this many transfers in flight, which is about what
/// one gRPC stream allows. Later requests wait in the bank's own backlog.
const CLIENT_WINDOW: usize = 130_000;
/// How long a bank waits after an error, before it sends again.
const BACK_OFF: Duration = millis(50);
/// How often banks check for requests that are due.
const TICK: Duration = millis(1);

/// A mix of request sizes. Each pair is a number of transfers per request, and the fraction of all
/// transfers that are sent in requests of that size.
pub type Mix = Vec<(usize, f64)>;

/// The load that one bank offers.
#[derive(Clone, Debug)]
pub struct Offer {
    /// The bank's number.
    pub bank: u32,
    /// The sizes of the bank's requests.
    pub mix: Mix,
    /// The offered load in transfers a second. With `None`, the bank sends as fast as it is
    /// answered.
    pub rate: Option<f64>,
    /// The replicas that the bank sends its requests to, in turn.
    pub replicas: Vec<u8>,
}

/// One request that has been answered.
#[derive(Clone, Copy)]
struct Sample {
    bank: u32,
    transfers: usize,
    bytes: usize,
    due: Duration,
    answered: Duration,
}

/// A cluster, the banks that are sending to it, and the answers and refusals that they have had.
pub struct Traffic {
    /// The cluster that the banks call.
    pub cluster: Cluster,
    /// What every new transfer carries. It makes a long log of few entries, which is quick to simulate.
    pub attachment: Vec<u8>,
    rng: Rng,
    senders: BTreeMap<u32, Sender>,
    in_flight: BTreeMap<CallToken, (u32, Pending)>,
    samples: Vec<Sample>,
    /// The bank of each request that was refused as overloaded, and when.
    refusals: Vec<(u32, Duration)>,
    requests: u64,
}

#[derive(Default)]
struct Sender {
    offer: Option<Offer>,
    next_due: Duration,
    backlog: VecDeque<Pending>,
    in_flight: usize,
    sent: usize,
    replicas: Vec<u8>,
    resume_at: Duration,
}

/// A request, and when its bank first wanted to send it.
struct Pending {
    request: Request,
    due: Duration,
}

impl Traffic {
    /// Opens two accounts for each of the banks from 1 to `banks`.
    pub fn new(mut cluster: Cluster, banks: u32) -> Self {
        let accounts = (1..=banks).flat_map(|bank| {
            accounts_of(bank).map(|id| {
                Operation::Account(Account {
                    bank: BankId(bank),
                    ..account(id)
                })
            })
        });
        cluster.commit_all(accounts);
        cluster.world.responses.clear();
        Self {
            rng: cluster.world.rng.fork(),
            cluster,
            attachment: Vec::new(),
            senders: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            samples: Vec::new(),
            refusals: Vec::new(),
            requests: 0,
        }
    }

    /// The simulated time.
    pub fn now(&self) -> Duration {
        self.cluster.world.now()
    }

    /// Replaces the offered load. Requests that were made earlier are still retried until they are
    /// answered.
    pub fn offer(&mut self, offers: impl IntoIterator<Item = Offer>) {
        self.senders
            .values_mut()
            .for_each(|sender| sender.offer = None);
        for offer in offers {
            let sender = self.senders.entry(offer.bank).or_default();
            sender.next_due = self.cluster.world.now() + gap(&offer, &mut self.rng);
            sender.replicas.clone_from(&offer.replicas);
            sender.offer = Some(offer);
        }
    }

    /// Runs the load for a while, and returns that interval of simulated time.
    pub fn run_for(&mut self, span: Duration) -> Range<Duration> {
        let span = self.now()..self.now() + span;
        while self.now() < span.end {
            self.tick();
        }
        span
    }

    /// Makes some banks give up the requests that they have not sent yet.
    pub fn abandon_backlogs(&mut self, banks: impl Fn(u32) -> bool) {
        self.senders
            .iter_mut()
            .filter(|(bank, _)| banks(**bank))
            .for_each(|(_, sender)| sender.backlog.clear());
    }

    /// Stops all offers, and runs until every request has been answered.
    pub fn finish(&mut self) {
        self.offer([]);
        let deadline = self.now() + Cluster::RECOVERY;
        while self.oldest_unanswered().is_some() {
            assert!(
                self.now() < deadline,
                "some requests are never answered\n{}",
                self.cluster.describe()
            );
            self.run_for(TICK * 10);
        }
    }

    /// When the oldest request that is still unanswered was due.
    pub fn oldest_unanswered(&self) -> Option<Duration> {
        let unsent = self.senders.values().flat_map(|sender| &sender.backlog);
        unsent
            .chain(self.in_flight.values().map(|(_, pending)| pending))
            .map(|it| it.due)
            .min()
    }

    /// The throughput in transfers a second that the banks selected by `banks` got during `span`.
    pub fn rate(&self, span: &Range<Duration>, banks: impl Fn(u32) -> bool) -> f64 {
        let answered = self
            .samples
            .iter()
            .filter(|it| span.contains(&it.answered) && banks(it.bank));
        answered.map(|it| it.transfers).sum::<usize>() as f64
            / (span.end - span.start).as_secs_f64()
    }

    /// The throughput during `span`, in bytes of log a second. Use this rate to compare different
    /// mixes of request sizes. Disks and links are limited in bytes, and a transfer that is sent
    /// alone takes more bytes than a transfer in a large request.
    pub fn byte_rate(&self, span: &Range<Duration>) -> f64 {
        let answered = self.samples.iter().filter(|it| span.contains(&it.answered));
        answered.map(|it| it.bytes).sum::<usize>() as f64 / (span.end - span.start).as_secs_f64()
    }

    /// The p99 latency of the transfers that the banks selected by `banks` wanted to send during
    /// `span`. Call [`finish`](Self::finish) first.
    pub fn p99(&self, span: &Range<Duration>, banks: impl Fn(u32) -> bool) -> Duration {
        let due = self
            .samples
            .iter()
            .filter(|it| span.contains(&it.due) && banks(it.bank));
        let mut waits: Vec<_> = due.map(|it| (it.answered - it.due, it.transfers)).collect();
        waits.sort_unstable();
        let mut slowest = waits.iter().map(|&(_, transfers)| transfers).sum::<usize>() / 100;
        let past_slowest = waits.into_iter().rev().find(|&(_, transfers)| {
            let is_past = transfers > slowest;
            slowest = slowest.saturating_sub(transfers);
            is_past
        });
        past_slowest.expect("the banks sent something").0
    }

    /// How many requests of the banks selected by `banks` were refused as overloaded during `span`.
    pub fn refusals(&self, span: &Range<Duration>, banks: impl Fn(u32) -> bool) -> usize {
        self.refusals
            .iter()
            .filter(|&&(bank, at)| span.contains(&at) && banks(bank))
            .count()
    }

    fn tick(&mut self) {
        let now = self.now();
        for (&bank, sender) in &mut self.senders {
            while let Some(offer) = &sender.offer
                && sender.next_due <= now
                && (offer.rate.is_some() || sender.unanswered() < CLIENT_WINDOW)
            {
                self.requests += 1;
                let request = draw_request(offer, self.requests, &self.attachment, &mut self.rng);
                let due = if offer.rate.is_some() {
                    sender.next_due
                } else {
                    now
                };
                sender.next_due += gap(offer, &mut self.rng);
                sender.backlog.push_back(Pending { request, due });
            }
            while now >= sender.resume_at
                && sender.in_flight < CLIENT_WINDOW
                && let Some(pending) = sender.backlog.pop_front()
            {
                sender.in_flight += pending.request.count();
                sender.sent += 1;
                let replica = ReplicaId(sender.replicas[sender.sent % sender.replicas.len()]);
                let token = self
                    .cluster
                    .world
                    .call(replica, Call::Write(pending.request.clone()));
                self.in_flight.insert(token, (bank, pending));
            }
        }
        while self.now() < now + TICK {
            self.cluster.world.advance(now + TICK);
            self.collect_responses();
        }
    }

    fn collect_responses(&mut self) {
        let now = self.now();
        while let Some((token, response)) = self.cluster.world.responses.pop_first() {
            let Some((bank, pending)) = self.in_flight.remove(&token) else {
                continue;
            };
            let sender = self.senders.get_mut(&bank).expect("it sent the request");
            let transfers = pending.request.count();
            sender.in_flight -= transfers;
            match response {
                Ok(_) => self.samples.push(Sample {
                    bank,
                    transfers,
                    bytes: log_bytes(&pending.request),
                    due: pending.due,
                    answered: now,
                }),
                Err(refusal) => {
                    self.refusals
                        .extend(matches!(refusal, Rejection::Overloaded(_)).then_some((bank, now)));
                    sender.resume_at = now + BACK_OFF;
                    sender.backlog.push_front(pending);
                }
            }
        }
    }
}

impl Sender {
    fn unanswered(&self) -> usize {
        self.in_flight
            + self
                .backlog
                .back()
                .map_or(0, |last| last.request.count() * self.backlog.len())
    }
}

/// Estimates how many bytes a request takes in the log: its operations, 6 bytes of framing for each
/// entry, and 22 bytes for the request's ID.
fn log_bytes(request: &Request) -> usize {
    request.size() + 6 * request.count() + 22
}

fn accounts_of(bank: u32) -> [u64; 2] {
    [0, 1].map(|nth| 100 + 2 * u64::from(bank) + nth)
}

/// For each request size in a mix, returns the size and the mean number of requests of that size
/// per transfer offered. Multiplying that number by a rate in transfers a second gives requests a
/// second.
pub(super) fn requests_per_transfer(mix: &Mix) -> impl Iterator<Item = (usize, f64)> {
    mix.iter().map(|&(size, share)| (size, share / size as f64))
}

/// Draws the time until a bank's next request, so that its requests form a Poisson process at the
/// offered rate. The time is zero for a bank that sends as fast as it is answered.
fn gap(offer: &Offer, rng: &mut Rng) -> Duration {
    let requests: f64 = requests_per_transfer(&offer.mix)
        .map(|(_, requests)| requests)
        .sum();
    offer.rate.map_or(Duration::ZERO, |rate| {
        rng.exponential(Duration::from_secs_f64(1.0 / (rate * requests)))
    })
}

fn draw_request(offer: &Offer, number: u64, attachment: &[u8], rng: &mut Rng) -> Request {
    let mut rest: f64 = requests_per_transfer(&offer.mix)
        .map(|(_, requests)| requests)
        .sum();
    let size = requests_per_transfer(&offer.mix).find(|&(_, requests)| {
        let is_drawn = rng.chance(requests / rest);
        rest -= requests;
        is_drawn
    });
    let size = size.map_or(offer.mix[0].0, |(size, _)| size);
    let [debit, credit] = accounts_of(offer.bank);
    let draw = |_| {
        Operation::Transfer(Transfer {
            id: TransferId(rng.uuid()),
            ..transfer(debit, credit, 1)
        })
    };
    let id = RequestId {
        caller: Caller::Bank(BankId(offer.bank)),
        client: ClientId(1),
        number,
    };
    let annexes = std::iter::repeat_n(Annex::new("", attachment), size);
    Request::with_annexes(id, &Vec::from_iter((0..size).map(draw)), annexes)
        .expect("a well-formed request")
}
