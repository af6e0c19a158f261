//! Signs the receipt tree, and collects the peers' signatures. See `docs/design/receipts.md`.
//!
//! The state machine chooses a tree head to sign about once a second, at positions that depend only
//! on the log. When the log goes idle, the notary asks it for one more. Each replica signs the root
//! that it has computed itself, and sends the signature to every peer. A head that a majority has
//! signed goes back to the state machine, which quotes it in receipts.
//!
//! No commit and no answer to a write waits for anything in this module.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use mendlog_base::{Instant, Position, ReplicaId};
use mendlog_receipt::{Checkpoint, KeyName, Origin, PublicKey, SignedCheckpoint, Signer};
use mendlog_state::{SignedHead, StateMachine, TreeHead};

use crate::config::{
    KEY_CHECK_PERIOD, RECENT_SIGNATURES, SIGN_IDLE_LOG_AFTER, SIGNATURE_RESEND_PERIOD,
};
use crate::context::Context;
use crate::job::Finished;
use crate::message::{Body, TreeSignature};
use crate::{Event, Founding, KeySource, Lane, ReceiptStatus};

/// This replica's signing key, and the recent signatures of all replicas.
pub(crate) struct Notary {
    key_source: Arc<dyn KeySource>,
    /// `None` until the key has been loaded.
    signer: Option<Signer>,
    /// Why the last attempt to load the key failed, if it did.
    key_error: Option<String>,
    /// When to load the key next. `None` while a job is loading it.
    load_key_at: Option<Instant>,
    /// The newest heads that this replica has signed, oldest first.
    heads: VecDeque<TreeHead>,
    /// The newest signatures of each replica, including this one, in order of arrival.
    signatures: BTreeMap<ReplicaId, VecDeque<TreeSignature>>,
    resend_at: Instant,
    /// The applied position as of the last poll.
    applied: Position,
    /// When to sign the tree at `applied` if nothing more is applied. `None` once that has been
    /// asked for.
    sign_idle_at: Option<Instant>,
    /// While applied entries lack a majority's signatures: the last position that has them, and
    /// when that position was reached or first fell behind.
    unsigned_since: Option<(Position, Instant)>,
}

impl Notary {
    /// A notary that has not loaded its key yet.
    pub fn new(key_source: Arc<dyn KeySource>) -> Self {
        Self {
            key_source,
            signer: None,
            key_error: None,
            load_key_at: Some(Instant(0)),
            heads: VecDeque::new(),
            signatures: BTreeMap::new(),
            resend_at: Instant(0),
            applied: Position(0),
            sign_idle_at: None,
            unsigned_since: None,
        }
    }

    /// Forgets the signed heads, because the state machine is being reloaded from a checkpoint. The
    /// new state machine cannot prove anything against a head that its replay has not reached.
    pub fn forget_heads(&mut self) {
        self.heads.clear();
        self.applied = Position(0);
    }

    /// Loads the key when that is due, and signs the tree heads that `state_machine` has produced.
    /// `applied` is the state machine's position.
    pub fn poll(&mut self, cx: &mut Context, state_machine: &StateMachine, applied: Position) {
        self.poll_key(cx);
        self.watch_progress(cx, state_machine, applied);
        let Some(signer) = &self.signer else {
            return;
        };
        let signatures: Vec<_> = state_machine
            .take_tree_heads()
            .into_iter()
            .map(|head| (sign(signer, &head), head))
            .collect();
        for (signature, head) in signatures {
            self.heads.retain(|other| other.position != head.position);
            push_recent(&mut self.heads, head);
            self.on_signature(cx, cx.me, signature, Some(state_machine));
            self.send(cx, signature);
        }
        // Repeat the newest signature for peers that have restarted or lost the message. An idle
        // log produces no newer one.
        let newest = self.signatures.get(&cx.me).and_then(VecDeque::back);
        if let Some(&signature) = newest
            && cx.due(self.resend_at)
        {
            self.send(cx, signature);
        }
    }

    /// Records a replica's signature, and passes its tree head to `state_machine` if a majority
    /// has now signed that head.
    pub fn on_signature(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        signature: TreeSignature,
        state_machine: Option<&StateMachine>,
    ) {
        let recent = self.signatures.entry(from).or_default();
        let is_new = !recent.contains(&signature);
        recent.retain(|other| other.size != signature.size);
        push_recent(recent, signature);
        let mut heads = self.heads.iter();
        let head = heads.find(|head| head.frontier.size() == signature.size);
        if let (Some(head), Some(state_machine), Some(founding)) =
            (head, state_machine, cx.founding)
        {
            let signed = self.gather(cx, founding, head);
            if is_new {
                self.report_other_roots(cx, from, head);
            }
            if signed.signatures >= cx.quorums.majority() {
                state_machine.add_signed_head(signed);
            }
        }
    }

    /// Takes the result of loading the key.
    pub fn on_key_loaded(&mut self, cx: &mut Context, loaded: io::Result<[u8; 32]>) {
        self.load_key_at = Some(cx.now + KEY_CHECK_PERIOD);
        let seed = match loaded {
            Ok(seed) => seed,
            Err(error) => {
                if self.key_error.replace(error.to_string()).is_none() {
                    cx.event(Event::ReceiptKeyUnusable(error.to_string()));
                }
                return;
            }
        };
        self.key_error = None;
        let Some(founding) = cx.founding else {
            return;
        };
        let signer = Signer::new(key_name(cx, founding, cx.me), &seed);
        if self.public_key() != Some(*signer.public_key()) {
            cx.event(Event::ReceiptKeyLoaded(signer.public_key().to_string()));
            self.signer = Some(signer);
            self.sign_idle_at = Some(cx.now);
        }
    }

    /// The state of signing, for the replica's status.
    pub fn status(&self, now: Instant, state_machine: Option<&StateMachine>) -> ReceiptStatus {
        let unsigned_since = self.unsigned_since.map(|(_, since)| since);
        ReceiptStatus {
            key: self.public_key(),
            key_error: self.key_error.clone(),
            first: state_machine.and_then(StateMachine::first_receipt),
            signed: state_machine.map_or(Position(0), StateMachine::signed_position),
            unsigned_for: now - unsigned_since.unwrap_or(now),
        }
    }

    fn public_key(&self) -> Option<PublicKey> {
        self.signer.as_ref().map(|signer| *signer.public_key())
    }

    /// Starts a job that loads the key. It is loaded again and again, so that a damaged key file is
    /// rewritten while the key is still in memory, and so that an operator can replace the key.
    fn poll_key(&mut self, cx: &mut Context) {
        if self.load_key_at.take_if(|at| cx.due(*at)).is_some() {
            let key_source = self.key_source.clone();
            cx.run(Lane::Background, "load receipt key", move |_| {
                Finished::KeyLoaded(key_source.load())
            });
        }
    }

    /// Asks for a tree head once the log has gone idle, and times how long entries stay unsigned.
    fn watch_progress(
        &mut self,
        cx: &mut Context,
        state_machine: &StateMachine,
        applied: Position,
    ) {
        if applied != self.applied {
            self.applied = applied;
            self.sign_idle_at = Some(cx.now + SIGN_IDLE_LOG_AFTER);
        }
        if self.sign_idle_at.take_if(|at| cx.due(*at)).is_some() {
            state_machine.request_tree_head();
        }
        let signed = state_machine.signed_position();
        self.unsigned_since.take_if(|(before, _)| *before != signed);
        if self.unsigned_since.is_none()
            && signed < applied
            && state_machine.first_receipt().is_some()
        {
            self.unsigned_since = Some((signed, cx.now));
        }
    }

    fn send(&mut self, cx: &mut Context, signature: TreeSignature) {
        cx.broadcast(cx.peers(), Body::TreeSignature(Box::new(signature)));
        self.resend_at = cx.now + SIGNATURE_RESEND_PERIOD;
        cx.wake_by(Some(self.resend_at));
    }

    /// Each replica's signature of a tree of `size` leaves, whatever its root.
    fn signatures_of(&self, size: u64) -> impl Iterator<Item = (ReplicaId, &TreeSignature)> {
        self.signatures
            .iter()
            .filter_map(move |(&replica, recent)| {
                Some((replica, recent.iter().find(|it| it.size == size)?))
            })
    }

    /// Builds the note for `head` from the signatures that have its size and its root. The
    /// signatures are not verified here: peers are authenticated, and every verifier of a receipt
    /// checks them against its own list of keys.
    fn gather(&self, cx: &Context, founding: Founding, head: &TreeHead) -> SignedHead {
        let checkpoint = checkpoint(founding.origin(), head);
        let signatures: Vec<_> = self
            .signatures_of(checkpoint.size)
            .filter(|(_, signature)| signature.root == checkpoint.root)
            .map(|(replica, signature)| {
                let key = PublicKey {
                    name: key_name(cx, founding, replica),
                    bytes: signature.public_key,
                };
                (key, signature.signature)
            })
            .collect();
        let lines = signatures.iter().map(|(key, signature)| (key, *signature));
        SignedHead {
            head: head.clone(),
            checkpoint: SignedCheckpoint::new(checkpoint, lines),
            signatures: signatures.len(),
        }
    }

    /// Reports each disagreement about `head` that the new signature from `from` has revealed.
    fn report_other_roots(&self, cx: &mut Context, from: ReplicaId, head: &TreeHead) {
        let root = head.frontier.root();
        for (peer, signature) in self.signatures_of(head.frontier.size()) {
            if signature.root != root && (from == peer || from == cx.me) {
                cx.counters.receipt_root_mismatches += 1;
                cx.event(Event::ReceiptRootDiffers {
                    peer,
                    position: head.position,
                });
            }
        }
    }
}

fn sign(signer: &Signer, head: &TreeHead) -> TreeSignature {
    let key = signer.public_key();
    let checkpoint = checkpoint(key.name.origin, head);
    TreeSignature {
        size: checkpoint.size,
        root: checkpoint.root,
        public_key: key.bytes,
        signature: signer.sign(&checkpoint),
    }
}

fn checkpoint(origin: Origin, head: &TreeHead) -> Checkpoint {
    Checkpoint {
        origin,
        size: head.frontier.size(),
        root: head.frontier.root(),
    }
}

fn key_name(cx: &Context, founding: Founding, replica: ReplicaId) -> KeyName {
    KeyName {
        origin: founding.origin(),
        replica: replica.0,
        replicas: cx.quorums.everyone().len() as u8,
    }
}

/// Appends `item`, and drops the oldest item if there are then more than [`RECENT_SIGNATURES`].
fn push_recent<T>(recent: &mut VecDeque<T>, item: T) {
    recent.push_back(item);
    if recent.len() > RECENT_SIGNATURES {
        recent.pop_front();
    }
}
