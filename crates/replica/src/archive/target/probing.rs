//! Probes a bucket, and judges from that and from the peers' gossip whose it is and how healthy.

use mendlog_archive::{BucketId, Identity, Outage, OutageCause};
use mendlog_replica_api::config::{
    BUCKET_HANG_TIMEOUT, BUCKET_PROBE_PERIOD, EPOCH_MARKER_OMISSIONS_TO_RESET,
    MAX_BUCKET_RETRY_WAIT, UNSHARED_BUCKET_DELAY,
};
use mendlog_replica_api::context::Context;
use mendlog_replica_api::message::{BucketGossip, LogEnd};

use super::{Outcome, Probing, Streak, Target, Twin};
use crate::archive::epoch_markers::EpochMarkers;
use crate::archive::log_audit::LogAudit;
use crate::archive::log_upload::LogUpload;
use crate::archive::probe::{IfUnused, ProbeFailure, ProbeRequest, Probed};
use crate::archive::turns::BucketPeers;
use crate::archive::{Discovery, ReplicaContext, draw, pruned_epochs};
use crate::{BucketHealth, Event};

impl Target {
    /// Finds out whether this bucket is `earlier` under another URL, if the two have one ID.
    pub fn compare_with(&mut self, cx: &mut Context, earlier: &Self) {
        // A rehearsal may have no right to write.
        let is_rehearsal = cx.founding.is_some_and(|it| it.is_rehearsal());
        let has_twin = self.id.is_some() && self.id == earlier.id && !is_rehearsal;
        match self.twin {
            Twin::Comparing => {}
            _ if !has_twin => self.twin = Twin::None,
            Twin::None => self.twin = Twin::Due(cx.now),
            Twin::Due(at) if self.is_trusted && cx.now >= at => {
                self.twin = Twin::Comparing;
                let earlier = earlier.archive.clone();
                let number = draw(cx, self.nth);
                self.spawn(cx, "compare buckets", move |_, archive| {
                    Outcome::Compared(archive.is_same_bucket(&earlier, number))
                });
            }
            _ => {}
        }
    }

    /// Recomputes the bucket's health from the recent failures, and reports a change as an event.
    pub(super) fn update_health(&mut self, cx: &mut Context) {
        // Forget write failures that are old enough to have been retried. If the write were still
        // needed and still failing, it would have failed again by now. Without this, a write that
        // another replica completed instead would leave the bucket marked as failing forever.
        if self.log_jobs == 0 && cx.now >= self.writes.retry_at + BUCKET_PROBE_PERIOD {
            self.writes = Streak::default();
        }
        let is_hung = self
            .probe
            .started_at
            .is_some_and(|at| cx.now - at > BUCKET_HANG_TIMEOUT);
        let are_probes_unanswered = self.probes.count > 0 && !self.was_last_probe_readable;
        self.is_unreadable = is_hung
            || are_probes_unanswered && (self.is_unreadable || self.probes.outage().is_some());
        let is_unshared = self
            .outnumbered_since
            .is_some_and(|since| cx.now - since > UNSHARED_BUCKET_DELAY);
        let unshared = || {
            let detail = "the other replicas are using a different store in its place";
            Outage::new(OutageCause::Unshared, detail)
        };
        let duplicate = || {
            let detail = "it is the other store, under another URL";
            Outage::new(OutageCause::Duplicate, detail)
        };
        let outage = self.probes.outage().or(self.writes.outage()).cloned();
        let health = match outage
            .or(is_hung.then(|| Outage::new(OutageCause::Unreachable, "it does not answer")))
            .or(is_unshared.then(unshared))
            .or(self.audit.outage())
            .or((self.twin == Twin::Same).then(duplicate))
        {
            Some(outage) => BucketHealth::Failing(outage),
            // Keep the previous health while probes are failing but have not yet failed often
            // enough to report. If a hung probe has just timed out, the next may hang too, so the
            // bucket must not appear to recover.
            None if self.probes.count > 0 => return,
            None if self.id.is_some() => BucketHealth::Healthy,
            None => BucketHealth::Unknown,
        };
        match &health {
            BucketHealth::Failing(outage) if health.label() != self.health.label() => {
                cx.event(Event::BucketFailing {
                    bucket: self.name(),
                    outage: outage.clone(),
                })
            }
            BucketHealth::Healthy if self.is_failing() => {
                cx.event(Event::BucketRecovered(self.name()))
            }
            _ => {}
        }
        self.health = health;
    }

    /// Updates what is known of the bucket from the peers' gossip and from this replica's prune
    /// floor.
    pub(super) fn hear_peers(
        &mut self,
        cx: &Context,
        replica: ReplicaContext,
        bucket_peers: &BucketPeers,
    ) {
        // A peer's word only spares this replica an upload until the next audit. Even so, it is not
        // taken from a peer whose log may have forked, or for blocks that are not committed.
        let is_proven = |peer| {
            let mut gossip = replica.peers.gossip(cx);
            gossip.any(|(it, gossip)| it == peer && gossip.is_proven_unforked)
        };
        let committed = replica.log.heard_commit().max(replica.log.commit());
        for &(peer, BucketGossip { log_end, .. }) in &bucket_peers.peers {
            if is_proven(peer) && log_end.blocks <= committed.blocks {
                self.log.advance(cx.now, log_end);
            }
        }
        let marker_writes = bucket_peers
            .peers
            .iter()
            .map(|(_, peer)| u64::from(peer.marker_writes))
            .sum();
        self.probe.has_news |=
            std::mem::replace(&mut self.peers_marker_writes, marker_writes) != marker_writes;

        // Move the log upload past the history that this replica has pruned, since it reads only
        // the local disk. If this bucket lacks that history, an upload pass copies it from the
        // other bucket. Also move it past the history that an epoch marker covers.
        let end_of = |epochs: u32| {
            replica
                .epochs()
                .get(epochs.checked_sub(1)? as usize)
                .map(|it| LogEnd::at(it.end))
        };
        let pruned = pruned_epochs(cx);
        let uploaded = self.epoch_markers.uploaded();
        if let Some(end) = end_of(pruned.max(uploaded)) {
            self.log.advance(cx.now, end);
        }
        let since = self.hole.map_or(cx.now, |(_, since)| since);
        self.hole = (uploaded < pruned).then(|| (end_of(uploaded).unwrap_or_default(), since));
    }

    /// Starts a probe if one is due, or if a peer has announced a new epoch marker or read-back
    /// statement.
    pub(super) fn poll_probe(
        &mut self,
        cx: &mut Context,
        replica: ReplicaContext,
        peers: &BucketPeers,
    ) {
        // Do not let a probe write until this replica has read its manifest. The first write
        // records the parent incarnation, which is found by comparing the manifest's base
        // checkpoints with the bucket's epoch markers.
        let knows_epochs =
            replica.checkpoints.current.is_none() || replica.checkpoints.manifest().is_some();
        let awaits_lineage = self.is_undecided && self.lineage.is_none();
        let may_write = replica.is_trusted && knows_epochs && !awaits_lineage;
        let has_new_lineage = self.lineage.is_some() && !self.knows_standing();
        let is_restored = cx
            .founding
            .is_some_and(|it| it.incarnation != 0 && self.lineage == Some(it.incarnation));
        let announces_start = is_restored && may_write && !self.has_announced_start;
        let has_reason = self.probe.has_news
            || announces_start
            || has_new_lineage
            || may_write && self.id.is_none()
            || cx.now >= self.probe.due_at + self.attention().probe_delay();
        if self.probe.started_at.is_some() || !has_reason || cx.now < self.probes.retry_at {
            return;
        }
        self.probe.started_at = Some(cx.now);
        self.has_announced_start |= announces_start;
        self.probe.lineage = self.lineage.or(cx.founding.map(|it| it.incarnation));
        self.probe.is_for_news = std::mem::take(&mut self.probe.has_news);
        // The identity object needs no manifest, and a replica that has lost its manifest cannot
        // believe the bucket's "not found" without one.
        let if_unused = if peers.uploaders() * 2 >= cx.members.voters().len() {
            IfUnused::Refuse
        } else if replica.is_trusted {
            IfUnused::Claim
        } else {
            IfUnused::Wait
        };
        let request = ProbeRequest {
            if_unused,
            bases: if self.id.is_none() {
                replica.epochs().iter().map(|epoch| epoch.base).collect()
            } else {
                Vec::new()
            },
            identity: Identity {
                bucket: BucketId(draw(cx, self.nth)),
                ..self.identity.clone()
            },
            incarnation: cx.founding.map_or(0, |founding| founding.incarnation),
            lineage: self.lineage,
            unlogged_ancestor: self.unlogged_ancestor,
            passed_over: self.passed_over.clone(),
            may_write,
            addresses: self.addresses.clone(),
            known: self.id,
            verified: self.epoch_markers.verified(),
            uploaded: self.log.end().blocks,
        };
        self.spawn(cx, "probe bucket", move |store, archive| {
            Outcome::Probed(request.run(store, archive))
        });
    }

    pub(super) fn on_probed(
        &mut self,
        cx: &mut Context,
        result: Result<Probed, ProbeFailure>,
    ) -> Option<Discovery> {
        if result.is_ok() {
            self.probed_lineage = self.probe.lineage;
        }
        self.probe = Probing {
            due_at: cx.now + BUCKET_PROBE_PERIOD,
            has_news: self.probe.has_news,
            ..Probing::default()
        };
        self.log.halve_latency_estimate();
        let probed = match result {
            Ok(probed) => probed,
            Err(ProbeFailure {
                outage,
                is_readable,
            }) => {
                self.was_last_probe_readable = is_readable;
                if outage.cause == OutageCause::Foreign {
                    self.forget();
                }
                self.counters.failures += 1;
                self.probes.fail(cx.now, Some(outage));
                self.probe.due_at = cx.now;
                return None;
            }
        };
        self.probes = Streak::default();
        match probed {
            Probed::Unclaimed => self.forget(),
            Probed::Undecided => {
                self.is_undecided = true;
                self.forget();
            }
            Probed::Superseded(by) => return Some(Discovery::Superseded(by)),
            Probed::Ours {
                id,
                from,
                epoch_markers,
                is_new,
                was_emptied,
                has_old_addresses,
            } => {
                self.has_old_addresses = has_old_addresses;
                if is_new {
                    if was_emptied && self.id.is_some() {
                        cx.event(Event::BucketEmptied(self.name()));
                    }
                    self.forget();
                    self.id = Some(id);
                    self.log.reset(cx.now);
                }
                self.epoch_markers.on_listed(cx, from, &epoch_markers);
                if self.epoch_markers.omissions() >= EPOCH_MARKER_OMISSIONS_TO_RESET {
                    cx.event(Event::BucketEmptied(self.name()));
                    self.forget();
                } else if self.epoch_markers.omissions() > 0 {
                    self.probe.due_at = cx.now + MAX_BUCKET_RETRY_WAIT;
                }
            }
        }
        None
    }

    /// Drops all that is known of the bucket's contents.
    pub(super) fn forget(&mut self) {
        self.id = None;
        self.log = LogUpload::default();
        self.audit = LogAudit::default();
        self.forget_epochs();
    }

    /// Drops all that is known of which epochs the bucket has.
    pub(super) fn forget_epochs(&mut self) {
        self.epoch_markers = EpochMarkers::default();
        self.wholeness.forget();
        self.passes.reset();
    }
}
