//! The identity of a cluster's ledger (rule 16).
//!
//! A cluster's name does not identify its ledger, since a rehearsal or a staging cluster may have
//! had the same name. So each time a cluster is *founded*, it gets a random [`Founding`], which is
//! stored in the superblock and sent in every message. `cluster/founder.rs` runs the protocol that
//! founds a cluster or joins one.
//!
//! The numbered rules are in `docs/design/protocol.md`.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use mendlog_archive::{PLAN_BITS, generation};
use mendlog_base::{Hash, Head, Level, View};
use mendlog_ledger::{Caller, ClientId, IncarnationFlags, RequestId};
use mendlog_receipt::Origin;
use mendlog_store::LedgerId;
use mendlog_vsr::BootId;

/// The bit of an incarnation number that marks a copy of the ledger restored as a rehearsal (a
/// drill). The bit stays set if that copy is later recovered or restored again.
const REHEARSAL_BIT: u64 = 1 << (PLAN_BITS - 1);

/// How many low bits of an incarnation hold [`Founding::unproven`].
const UNPROVEN_BITS: u32 = 16;
/// How many of those bits are the count's leading binary digits. The rest say how many zeros follow.
const UNPROVEN_DIGITS: u32 = 11;

/// Each recovery advances the view number to the next multiple of this, so a block's view shows how
/// many recoveries came before the block. At ten view changes a second, half this many views would last
/// a year and a half.
const VIEWS_PER_GENERATION: u64 = 1_000_000_000;

/// The high 64 bits of the client ID under which a `Restored` entry is logged. The low 64 bits are
/// the new incarnation number, so the request's ID has never been used before.
const RESTORE_CLIENT: u64 = u64::from_be_bytes(*b"restored");

/// The identity of one creation of a cluster: its ledger ID and incarnation. Two replicas work
/// together only if their foundings are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Founding {
    /// The ID in every block of the ledger. It never changes.
    pub ledger: LedgerId,
    /// Distinguishes recovered and restored copies of one ledger. It is 0 when the cluster is first
    /// founded. A recovered or restored cluster keeps the ledger ID, so that its blocks stay valid,
    /// and takes a new incarnation.
    pub incarnation: u64,
}

impl Founding {
    /// A new identity for a ledger that starts at `level`, made from the randomness of a boot ID.
    pub fn draw(boot: BootId, level: Level) -> Self {
        let random = LedgerId(Hash::of(&boot.0.to_le_bytes()).short());
        Self {
            ledger: random.founded_at(level).max(LedgerId(LedgerId::NONE.0 + 1)),
            incarnation: 0,
        }
    }

    /// The identity of a ledger after a recovery. `generation` counts the recoveries so far,
    /// including this one. `plan` is a hash that distinguishes this recovery from others with the
    /// same count.
    pub fn recovered(ledger: LedgerId, generation: u64, plan: u64, is_rehearsal: bool) -> Self {
        let plan =
            plan >> (u64::BITS - PLAN_BITS + 1) | if is_rehearsal { REHEARSAL_BIT } else { 0 };
        Self {
            ledger,
            incarnation: generation << PLAN_BITS | plan,
        }
    }

    /// This identity with `flags` in its low bits, for a `Restored` entry that follows `kept`.
    pub fn with_flags(self, flags: IncarnationFlags, kept: Head) -> Self {
        Self {
            incarnation: flags.write(self.incarnation, kept.position + 1),
            ..self
        }
    }

    /// How many kept entries may never have been committed, after a recovery that
    /// [left its entry to the primary](Self::view_after_loss).
    pub fn unproven(self) -> u32 {
        let packed = self.incarnation % (1 << UNPROVEN_BITS);
        let count = (packed % (1 << UNPROVEN_DIGITS)) << (packed >> UNPROVEN_DIGITS);
        count.try_into().unwrap_or(u32::MAX)
    }

    /// Whether a replica that last served this founding may serve `other`: the same one, or a later
    /// recovery or restore of its ledger. A rehearsal and the real ledger never admit each other.
    pub fn admits(self, other: Self) -> bool {
        let is_later = other.ledger == self.ledger
            && other.generation() > self.generation()
            && other.is_rehearsal() == self.is_rehearsal();
        other == self || is_later
    }

    /// Whether this is a copy that was restored for a drill, beside the real ledger.
    pub fn is_rehearsal(self) -> bool {
        self.incarnation & REHEARSAL_BIT != 0
    }

    /// The name under which this founding's receipt tree is signed. A restore or a recovery may put
    /// other entries at positions that have been signed. Both also change the incarnation, so one
    /// origin never has two roots for one size.
    pub fn origin(self) -> Origin {
        Origin {
            ledger: self.ledger.0,
            incarnation: self.incarnation,
        }
    }

    /// The request under which the `Restored` entry that begins this incarnation is logged, or in
    /// the first incarnation, the settings that the ledger is founded with.
    pub fn restore_request(self) -> RequestId {
        RequestId {
            caller: Caller::Operator,
            client: ClientId(u128::from(RESTORE_CLIENT) << 64 | u128::from(self.incarnation)),
            number: 1,
        }
    }

    /// How many offline recoveries and restores the ledger has been through.
    pub fn generation(self) -> u64 {
        generation(self.incarnation)
    }

    /// The first view number of this incarnation. Every view that this incarnation's replicas start
    /// has a higher number.
    pub fn first_view(self) -> View {
        View(self.generation() * VIEWS_PER_GENERATION)
    }

    /// The view at which this incarnation starts if the recovery that made it left its `Restored`
    /// entry for the first primary to log, as the first builds of level 3 did. It is halfway
    /// through the incarnation's views, so every later view shows it too.
    pub fn view_after_loss(self) -> View {
        View(self.first_view().0 + VIEWS_PER_GENERATION / 2)
    }

    /// The first view of the incarnation to which `view` belongs.
    pub fn first_view_before(view: View) -> View {
        View(Self::generation_of(view) * VIEWS_PER_GENERATION)
    }

    /// Whether a view is at or beyond its incarnation's [`view_after_loss`](Self::view_after_loss).
    pub fn follows_loss(view: View) -> bool {
        view.0 % VIEWS_PER_GENERATION >= VIEWS_PER_GENERATION / 2
    }

    /// The [`generation`](Self::generation) that a view belongs to.
    pub fn generation_of(view: View) -> u64 {
        view.0 / VIEWS_PER_GENERATION
    }
}

impl std::str::FromStr for Founding {
    type Err = std::num::ParseIntError;

    /// The reverse of `Display`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (ledger, incarnation) = text.split_once('-').unwrap_or((text, "0"));
        Ok(Self {
            ledger: LedgerId(u64::from_str_radix(ledger, 16)?),
            incarnation: u64::from_str_radix(incarnation, 16)?,
        })
    }
}

impl fmt::Display for Founding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.incarnation {
            0 => write!(f, "{}", self.ledger),
            incarnation => write!(f, "{}-{incarnation:x}", self.ledger),
        }
    }
}

/// How far a replica has got in joining a founding. It is stored in the superblock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Membership {
    /// The disk is newly formatted, or empty.
    #[default]
    None,
    /// The replica has seen that no replica belongs to any founding yet, and has agreed to this
    /// proposed founding.
    Proposed(Founding),
    /// The replica belongs to this founding. Only `mendlog recover` moves a member to another
    /// founding.
    Member(Founding),
}

impl Membership {
    /// The founding that the replica is a full member of, if any.
    pub fn founding(self) -> Option<Founding> {
        if let Self::Member(founding) = self {
            Some(founding)
        } else {
            None
        }
    }

    /// The ledger ID that the replica's blocks carry.
    pub fn ledger(self) -> LedgerId {
        self.founding()
            .map_or(LedgerId::NONE, |founding| founding.ledger)
    }
}
