# A53: a copy at the same addresses drops a payment that no disk yet shows to be committed

**Status:** open, partly fixed

**How it showed.** In the review of [A30](A30.md). A copy with the same addresses and CA rehearsed failovers, and took no payment. The real cluster acknowledged
its first payment since the copy was made, and lost power before any superblock recorded that commit. One of the copy's disks joined the cold start,
and the payment was dropped, although five disks held it.

**Cause.** The copy's log had the later view, and nothing on the real disks said that the payment was committed.

**Fix.** Unless four superblocks already record the commit of a block from the last second, a batch takes effect only once four record its own
([the design](../../docs/design/foundings.md#the-first-commit-since-a-copy)). So whenever a payment is acknowledged, the disks contradict every copy that is over
a second old, whatever it has done since. A view change also keeps a tail that follows the best log: see [A103](A103.md).

What remains is a copy of a *running* cluster that was made about a second or less before the power cut, and that takes a payment of its own, or meets one of A103's
exceptions. Acks from replicas of an earlier release, or from full disks that vouch, record nothing, so beside those the copy may be older.

No rule for choosing a log can close that. Let A, B, C and D acknowledge X, and let A, C, F and the copy's B start, with Y committed in a later view. The disks
are the same if only A and C ever held X, a view of B, D, E and F committed Y, and F's disk is old. The guarantees require X in the first case, and that those four
serve Y in the second. So the disks must differ before X is acknowledged, and since a copy can be made at any moment, that holds for every commit.

That was tried, and works: it is this fix with an age of zero (`Tuning::recent_commit`). But every payment then takes another round trip and flush, and
distant backups can never count acks. In the simulator a payment takes 34 ms in place of 13 between sites that are 10 ms apart, and 4.4 ms in place of 2.7 in one site.
That would undo the cross-site commit path and fail its tests, so it is not the default.

**Test.** `rule_17_a_copys_payment_does_not_replace_the_first_after_a_pause` and the others in `first_commits.rs`,
`rule_17_a_copy_at_the_same_addresses_with_nothing_of_its_own_drops_no_payment`,
`rule_17_no_copy_replaces_a_payment_if_every_commit_is_recorded_first`. Random runs now cut the power at such a first acknowledgment. Still failing:
`known_bug_a53_a_copy_made_just_before_the_power_cut_drops_no_payment`

**Cost.** Speed: one more round trip and one more superblock flush for the first batch of a view, for a starting log that is not known to be committed, and for the first
batch after about a second's pause, which so takes the times above. Protocol: two kinds of message, one of which each backup sends with its gossip.
A cold start can bring back an entry that was never acknowledged. If three disks hold it and it is damaged on all three, no view forms until `recover` is run:
`rule_17_a_dropped_tail_that_is_damaged_on_its_three_holders_needs_a_recovery`

**Review.** The record let a read go back in time ([A106](A106.md)), and was missing from a running replica's report ([A107](A107.md)). The second is measured on the primary's
monotonic clock alone. Real processes kept serving through upgrades and rollbacks beside 2245b39e and a407ea2a, with two down and after a cold start.
