//! Signs the receipt tree, and collects the peers' signatures. See `docs/design/receipts.md`.
//!
//! The state machine chooses a tree head about once a second, at positions that depend only on the
//! log. When the log goes idle, the notary asks it for one more. Each head takes two rounds:
//!
//! 1. Every replica sends the root that it has computed to every peer.
//! 2. A replica that hears a majority report its own root signs that root, and sends the signature.
//!
//! A signature cannot be taken back. The first round keeps a replica whose memory or disk has gone
//! wrong from signing a root that the ledger never had. A head with a majority's signatures goes
//! back to the state machine, which quotes it in receipts.
//!
//! No commit and no answer to a write waits for anything in this module.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use mendlog_base::{Instant, Position, ReplicaId};
use mendlog_receipt::{Checkpoint, KeyName, Origin, PublicKey, SignedCheckpoint, Signer};
use mendlog_replica_api::config::{
    KEY_CHECK_PERIOD, LATE_SIGNATURE_WAIT, RECENT_ROOTS, ROOT_RESEND_PERIOD, SIGN_IDLE_LOG_AFTER,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::job::Finished;
use mendlog_replica_api::message::{Body, TreeRoot};
use mendlog_state::{SignedHead, StateMachine, TreeHead};

use crate::{Event, KeySource, Lane, ReceiptStatus};

/// This replica's signing key, and the recent roots and signatures of all replicas.
pub(crate) struct Notary {
    key_source: Arc<dyn KeySource>,
    /// `None` until the key has been loaded.
    signer: Option<Signer>,
    /// Why the last attempt to load the key failed, if it did.
    key_error: Option<String>,
    /// When to load the key next. `None` while a job is loading it.
    load_key_at: Option<Instant>,
    /// The newest heads that this replica has computed, oldest first.
    heads: VecDeque<TreeHead>,
    /// The newest roots of each replica, including this one, in order of arrival.
    roots: BTreeMap<ReplicaId, VecDeque<TreeRoot>>,
    /// The heads that a majority has signed but some replica has not, by position. Each is passed to the
    /// state machine at the given time, unless the missing signatures arrive first.
    incomplete: BTreeMap<Position, (Instant, SignedHead)>,
    resend_at: Instant,
    /// The applied position as of the last poll.
    applied: Position,
    /// When to ask the state machine for a tree head at `applied`, if nothing more is applied by
    /// then. It is `None` once the head has been asked for.
    sign_idle_at: Option<Instant>,
    /// The last position that a majority has signed, and the time since which it has stood still
    /// with applied entries beyond it. It is `None` while every applied entry is signed.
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
            roots: BTreeMap::new(),
            incomplete: BTreeMap::new(),
            resend_at: Instant(0),
            applied: Position(0),
            sign_idle_at: None,
            unsigned_since: None,
        }
    }

    /// Forgets this replica's heads, because the state machine is being reloaded from a checkpoint.
    /// The new state machine cannot prove anything against a head that its replay has not reached.
    pub fn forget_heads(&mut self, cx: &Context) {
        self.heads.clear();
        self.incomplete.clear();
        self.roots.remove(&cx.me);
        self.applied = Position(0);
    }

    /// Loads the key when that is due, and announces the tree heads that `state_machine` has
    /// produced. `applied` is the state machine's position.
    pub fn poll(&mut self, cx: &mut Context, state_machine: &StateMachine, applied: Position) {
        self.poll_key(cx);
        for (_, (_, signed)) in self.incomplete.extract_if(.., |_, (at, _)| cx.due(*at)) {
            state_machine.add_signed_head(signed);
        }
        self.watch_progress(cx, state_machine, applied);
        for head in state_machine.take_tree_heads() {
            let own = TreeRoot {
                size: head.frontier.size(),
                root: head.frontier.root(),
                signature: None,
            };
            self.heads.retain(|other| other.position != head.position);
            push_recent(&mut self.heads, head);
            self.send(cx, own);
            self.on_root(cx, cx.me, own, Some(state_machine));
        }
        // Send the newest root again, for peers that have restarted or lost the message. While the
        // log is idle, they would otherwise get no root at all.
        let newest = self.heads.back().map(|head| head.frontier.size());
        if let Some(&own) = newest.and_then(|size| self.root_of(cx.me, size))
            && cx.due(self.resend_at)
        {
            self.send(cx, own);
        }
    }

    /// Records a replica's root or signature. If this replica has a head of that size, it then
    /// signs the head or passes the head to `state_machine`, as far as the peers' agreement allows.
    pub fn on_root(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        root: TreeRoot,
        state_machine: Option<&StateMachine>,
    ) {
        let is_new = self.record(from, root);
        let head = self.heads.iter().find(|it| it.frontier.size() == root.size);
        let (Some(head), Some(state_machine), Some(founding)) =
            (head.cloned(), state_machine, cx.founding)
        else {
            return;
        };
        let checkpoint = Checkpoint {
            origin: founding.origin(),
            size: root.size,
            root: head.frontier.root(),
        };
        if is_new {
            self.report_other_roots(cx, from, &checkpoint, head.position);
        }
        if cx
            .members
            .is_majority(self.agreeing(&checkpoint).map(|it| it.0).collect())
        {
            self.sign(cx, &checkpoint);
        }
        let signed = self.gather(cx, checkpoint, head);
        if signed.signatures >= cx.quorums.majority() {
            self.publish(cx, state_machine, signed);
        }
    }

    /// Passes a head that a majority has signed to `state_machine`. If some replica has not signed a new
    /// head yet, this is put off for a short time.
    fn publish(&mut self, cx: &Context, state_machine: &StateMachine, signed: SignedHead) {
        let position = signed.head.position;
        let earlier = self.incomplete.remove(&position);
        let is_complete = signed.signatures == cx.members.voters().len();
        if is_complete || position <= state_machine.signed_position() {
            state_machine.add_signed_head(signed);
        } else {
            let at = earlier.map_or(cx.now + LATE_SIGNATURE_WAIT, |(at, _)| at);
            self.incomplete.insert(position, (at, signed));
        }
    }

    /// Handles the result of the job that loads the key. A new key replaces the current one. After
    /// an error, the current key stays in use.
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
        let signer = Signer::new(key_name(cx, founding.origin(), cx.me), &seed);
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

    /// Starts a job that loads the key, if one is due. The key is reloaded periodically, so that a
    /// damaged key file is rewritten while the key is still in memory, and so that an operator can
    /// replace the key.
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

    fn send(&mut self, cx: &mut Context, own: TreeRoot) {
        cx.broadcast(cx.audience(), Body::TreeRoot(Box::new(own)));
        self.resend_at = cx.now + ROOT_RESEND_PERIOD;
        cx.wake_by(Some(self.resend_at));
    }

    /// Stores a replica's root, and returns whether that replica had not reported it before. A
    /// message with no signature may arrive late, so it does not replace one that has a signature.
    fn record(&mut self, from: ReplicaId, root: TreeRoot) -> bool {
        let earlier = self.root_of(from, root.size);
        let is_new = earlier.is_none_or(|earlier| earlier.root != root.root);
        if is_new || root.signature.is_some() {
            let recent = self.roots.entry(from).or_default();
            recent.retain(|other| other.size != root.size);
            push_recent(recent, root);
        }
        is_new
    }

    /// What a replica has reported about the tree of `size` leaves.
    fn root_of(&self, replica: ReplicaId, size: u64) -> Option<&TreeRoot> {
        self.roots.get(&replica)?.iter().find(|it| it.size == size)
    }

    /// What each replica has reported about the tree of `size` leaves.
    fn roots_at(&self, size: u64) -> impl Iterator<Item = (ReplicaId, &TreeRoot)> {
        let replicas = self.roots.keys();
        replicas.filter_map(move |&replica| Some((replica, self.root_of(replica, size)?)))
    }

    /// The replicas that have reported the size and the root of `checkpoint`.
    fn agreeing(&self, checkpoint: &Checkpoint) -> impl Iterator<Item = (ReplicaId, &TreeRoot)> {
        let roots = self.roots_at(checkpoint.size);
        roots.filter(|(_, theirs)| theirs.root == checkpoint.root)
    }

    /// Signs `checkpoint` and sends the signature, unless the present key has signed it already.
    fn sign(&mut self, cx: &mut Context, checkpoint: &Checkpoint) {
        let Some(signer) = self.signer.as_ref().filter(|_| cx.is_voter()) else {
            return;
        };
        let key = signer.public_key().bytes;
        let earlier = self
            .root_of(cx.me, checkpoint.size)
            .and_then(|it| it.signature);
        if earlier.is_none_or(|(earlier_key, _)| earlier_key != key) {
            let own = TreeRoot {
                size: checkpoint.size,
                root: checkpoint.root,
                signature: Some((key, signer.sign(checkpoint))),
            };
            self.record(cx.me, own);
            self.send(cx, own);
        }
    }

    /// Attaches to `checkpoint` the signatures that have arrived for it. The signatures are not
    /// verified here: peers are authenticated, and whoever verifies a receipt checks each signature
    /// against their own list of keys.
    fn gather(&self, cx: &Context, checkpoint: Checkpoint, head: TreeHead) -> SignedHead {
        let signatures: Vec<_> = self
            .agreeing(&checkpoint)
            .filter_map(|(replica, theirs)| {
                let (bytes, signature) = theirs.signature?;
                let name = key_name(cx, checkpoint.origin, replica);
                Some((PublicKey { name, bytes }, signature))
            })
            .collect();
        let lines = signatures.iter().map(|(key, signature)| (key, *signature));
        SignedHead {
            head,
            checkpoint: SignedCheckpoint::new(checkpoint, lines),
            signatures: signatures.len(),
        }
    }

    /// Emits an event for each replica whose root differs from this replica's checkpoint `own`. If
    /// the newly arrived root is `from` a peer, only that peer is compared. If it is this replica's
    /// own, every peer is. `position` is the last entry in the tree.
    fn report_other_roots(
        &self,
        cx: &mut Context,
        from: ReplicaId,
        own: &Checkpoint,
        position: Position,
    ) {
        for (peer, theirs) in self.roots_at(own.size) {
            if theirs.root != own.root && (from == peer || from == cx.me) {
                cx.counters.receipt_root_mismatches += 1;
                cx.event(Event::ReceiptRootDiffers { peer, position });
            }
        }
    }
}

fn key_name(cx: &Context, origin: Origin, replica: ReplicaId) -> KeyName {
    KeyName {
        origin,
        replica: replica.0,
        replicas: cx.members.voters().len() as u8,
    }
}

/// Appends `item`, and drops the oldest item if there are then more than [`RECENT_ROOTS`].
fn push_recent<T>(recent: &mut VecDeque<T>, item: T) {
    recent.push_back(item);
    if recent.len() > RECENT_ROOTS {
        recent.pop_front();
    }
}
