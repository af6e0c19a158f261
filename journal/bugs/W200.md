# W200: a running copy that is given the real archive displaces an idle cluster

**Status:** fixed

**Closed by [one machine for each member](../one-machine.md).** A copy never runs, so it records nothing in any store: `a_copy_that_is_given_the_real_store_displaces_nobody`. Without founding files, [the anchors' addresses](../known-by-addresses.md) stop it, and there is no waiver. The rest of this page is from before that.

**Found by** an independent test of the fixes, by a model.

**How it showed.** A copy served at other addresses, with its store waived or with a copy of it. It then reached the real store while it ran. The real cluster had logged nothing since it was copied, and now called itself left behind. This is the rest of [W100](W100.md).

**Cause.** A cluster that is serving records its members' homes without asking. The store's log is the beginning of the copy's, so nothing contradicts it.

**Fix.** None was built. In one history the operator moves a cluster while its store is away, waives the store, and the store returns. In the other the moved machines are a copy. If the real cluster is stopped, every disk and store has the same bytes in both, so only the operator can say which it is.

Two designs were weighed by reading. Waiting for `accept-move` before a running cluster records its homes leaves the machines that a real move has left free to start, and to pay, until someone notices: that is [K3](K3.md) again. An enquiry would protect a real cluster that is running, but an answer does not say who gave it, so the peers in an ordinary rolling move would answer too. That needs a new kind of object, and was not tried.

**Test.** `known_bug_w200_a_running_copy_that_is_given_the_real_store_displaces_nobody` (deleted in a11c021d)

**Cost.** None.
