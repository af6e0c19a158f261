//! What each release of mendlog can do: the wire versions that it speaks, and the highest level
//! that it offers. See `docs/design/upgrades.md`.

use std::fmt;

use mendlog_base::Level;

/// A version of the encoding of messages between replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WireVersion(pub u8);

impl WireVersion {
    /// The version of the first stable release. Lower numbers were used by development builds,
    /// which no release can talk to.
    pub const FIRST: Self = Self(9);
    /// The version that adds signatures of the receipt tree.
    pub const RECEIPTS: Self = Self(10);
    /// The version of the release that adds [`Level::SAFEGUARDS`].
    pub const SAFEGUARDS: Self = Self(11);
    /// The version of the release that adds [`Level::FINALITY`].
    pub const FINALITY: Self = Self(12);

    /// The oldest version that a release also speaks, if its newest version is `self`.
    pub fn oldest_compatible(self) -> Self {
        Self(self.0.saturating_sub(1)).max(Self::FIRST)
    }

    /// The highest version that two replicas both speak, given the newest version of each. Returns
    /// `None` if they have no version in common.
    pub fn negotiate(self, other: Self) -> Option<Self> {
        let common = self.min(other);
        (common >= self.max(other).oldest_compatible()).then_some(common)
    }
}

impl fmt::Display for WireVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What one replica's process offers to its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    /// The newest wire version that the process speaks. The process also speaks the version before,
    /// unless this is [`WireVersion::FIRST`].
    pub wire: WireVersion,
    /// The highest level that the process can run at. It can also run at every lower level.
    pub level: Level,
}

impl Release {
    /// Every release that has added a wire version or a level, oldest first. This build can act as
    /// any of them, which lets tests run mixed clusters with one binary.
    pub const ALL: &[Self] = &[
        Self {
            wire: WireVersion::FIRST,
            level: Level::FIRST,
        },
        Self {
            wire: WireVersion::RECEIPTS,
            level: Level::RECEIPTS,
        },
        Self {
            wire: WireVersion::SAFEGUARDS,
            level: Level::SAFEGUARDS,
        },
        Self {
            wire: WireVersion::FINALITY,
            level: Level::FINALITY,
        },
    ];
    /// This build's own release.
    pub const NEWEST: Self = Self::ALL[Self::ALL.len() - 1];

    /// The newest release that offers exactly `level`, if this build knows one.
    pub fn offering(level: Level) -> Option<Self> {
        Self::ALL.iter().copied().rfind(|it| it.level == level)
    }
}

const _: () = assert!(Release::NEWEST.level.0 == Level::NEWEST.0);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_and_neighbouring_stable_versions_can_talk() {
        let negotiate = |ours, theirs| {
            let common = WireVersion(ours).negotiate(WireVersion(theirs));
            assert_eq!(common, WireVersion(theirs).negotiate(WireVersion(ours)));
            common.map(|it| it.0)
        };
        assert_eq!(negotiate(9, 9), Some(9));
        assert_eq!(negotiate(9, 10), Some(9));
        assert_eq!(negotiate(11, 10), Some(10));
        assert_eq!(negotiate(9, 11), None);
        assert_eq!(negotiate(9, 8), None);
        assert_eq!(negotiate(0, 0), None);
    }
}
