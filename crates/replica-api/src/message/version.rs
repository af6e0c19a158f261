//! The versions of the messages between replicas. See `docs/design/upgrades.md`.

use std::fmt;

/// A version of the encoding of messages between replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WireVersion(pub u8);

impl WireVersion {
    /// The version of the release that adds level 6.
    pub const V14: Self = Self(14);
    /// The version of the release that adds level 7.
    pub const V15: Self = Self(15);
    /// The newest version that this build speaks.
    pub const NEWEST: Self = Self::V15;
    /// The oldest version that this build speaks.
    pub const OLDEST: Self = Self::NEWEST.oldest_compatible();

    /// The oldest version that a release also speaks, if its newest version is `self`.
    pub const fn oldest_compatible(self) -> Self {
        Self(self.0.saturating_sub(1))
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
        assert_eq!(negotiate(12, 12), Some(12));
        assert_eq!(negotiate(11, 12), Some(11));
        assert_eq!(negotiate(13, 12), Some(12));
        assert_eq!(negotiate(10, 12), None);
        assert_eq!(negotiate(0, 12), None);
    }
}
