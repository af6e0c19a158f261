//! The order of a ledger's incarnations.

/// How many low bits of an incarnation number identify the recovery plan that created the
/// incarnation. The remaining high bits count recoveries.
pub const PLAN_BITS: u32 = 48;

/// How many recoveries and restores led to an incarnation. Only this says which of two is the earlier:
/// the rest of the number is a hash, and two incarnations of one generation are rivals.
pub fn generation(incarnation: u64) -> u64 {
    incarnation >> PLAN_BITS
}
