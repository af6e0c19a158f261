//! Filling the gap that taking a peer's checkpoint leaves: the checkpoint first, and then history.

use mendlog_base::Instant;
use mendlog_books::Manifest;
use mendlog_store::{Volume, VolumeKind};

use super::{Gap, Shelf, volumes_of};
use crate::budget::Allowance;
use crate::context::Context;
use crate::mend::{Mender, Piece, StepId, Sweep, Swept};
use crate::{CatchUp, Note};

/// How many steps are under way at once, and so how many donors can be giving.
const WIDTH: usize = 6;

#[derive(Default)]
pub(super) struct Filler {
    sweep: Option<Sweep>,
    /// Volumes of the checkpoint that have yet to be swept.
    volumes: Vec<Volume>,
    /// Volumes fetched whole since the gap opened. A newer checkpoint lists many of them again.
    whole: Vec<Volume>,
    began: Option<Instant>,
    fetched: u64,
    /// Blocks that are in no sweep yet.
    unswept: u64,
}

impl Filler {
    pub fn restart(&mut self, has_gap: bool) {
        if !has_gap {
            *self = Self::default();
        }
        self.sweep = None;
        self.volumes = Vec::new();
        self.unswept = 0;
    }

    pub fn missing_blocks(&self, shelf: &Shelf) -> u64 {
        let left = self.unswept + self.sweep.as_ref().map_or(0, Sweep::blocks_left);
        shelf.gap.map_or(0, |_| left.max(1))
    }

    pub fn status(&self, cx: &Context, shelf: &Shelf) -> Option<CatchUp> {
        let done = (self.fetched + self.sweep.as_ref().map_or(0, Sweep::blocks_passed)) as f64;
        let (left, spent) = (self.missing_blocks(shelf) as f64, cx.now - self.began?);
        Some(CatchUp {
            progress: done / (done + left).max(1.0),
            time_left: (done > 0.0).then(|| spent.mul_f64(left / done)),
        })
    }

    pub fn poll(&mut self, cx: &mut Context, shelf: &mut Shelf, mender: &Mender, allowance: &mut Allowance) {
        let (Some(mut gap), Some(manifest)) = (shelf.gap, shelf.manifest()) else { return };
        let began = *self.began.get_or_insert(cx.now);
        if self.sweep.is_none() {
            self.plan(gap, manifest);
        }
        let Some(sweep) = &mut self.sweep else { return };
        sweep.poll(cx, mender, shelf, WIDTH, allowance);
        // The check of the log fetches the tail.
        if !sweep.is_done() || gap.tail > 0 {
            gap.from = sweep.chapter().filter(|_| !gap.checkpoint).unwrap_or(gap.from);
            shelf.gap = Some(gap);
            return;
        }
        self.fetched += sweep.blocks_passed();
        self.sweep = None;
        cx.wake = cx.now;
        if gap.checkpoint {
            self.whole.extend(self.volumes.drain(self.unplanned()..));
            shelf.gap = Some(Gap { checkpoint: !self.volumes.is_empty(), ..gap });
        } else {
            cx.note(Note::CaughtUp(cx.now - began));
            shelf.gap = None;
            *self = Self::default();
        }
    }

    pub fn on_swept(
        &mut self,
        cx: &mut Context,
        id: StepId,
        swept: &Swept,
        mender: &mut Mender,
        shelf: &Shelf,
    ) {
        if let Some(sweep) = &mut self.sweep {
            sweep.on_swept(cx, id, swept, mender, shelf);
        }
    }

    /// One sweep for each volume of the checkpoint, one for all its rosters, and then one for all the history.
    fn plan(&mut self, gap: Gap, manifest: &Manifest) {
        let history = manifest
            .chapters
            .iter()
            .filter(|chapter| gap.has_chapter(chapter))
            .copied()
            .flat_map(Piece::of_chapter);
        let history = Sweep::over(history).insisting();
        if !gap.checkpoint {
            self.sweep = Some(history);
            self.unswept = 0;
            return;
        }
        if self.volumes.is_empty() {
            self.volumes = volumes_of(manifest).filter(|volume| !self.whole.contains(volume)).collect();
            self.volumes.reverse();
        }
        let (later, now) = self.volumes.split_at(self.unplanned());
        self.unswept = history.blocks_left() + later.iter().map(Volume::blocks).sum::<u64>();
        self.sweep = Some(Sweep::over(now.iter().rev().copied().map(Piece::Volume)).insisting());
    }

    /// How many of the volumes are left for later sweeps. Rosters and epochs' tables are many,
    /// and too small to keep the donors busy.
    fn unplanned(&self) -> usize {
        let is_next_alone = self
            .volumes
            .last()
            .is_some_and(|next| !matches!(next.name.kind, VolumeKind::Roster | VolumeKind::Epoch));
        if is_next_alone { self.volumes.len() - 1 } else { 0 }
    }
}
