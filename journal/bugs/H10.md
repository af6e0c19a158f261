# H10: a cursor from a fork of an earlier incarnation is accepted

**Status:** fixed

**How it showed.** A ledger was restored with positions 1 to 20 of incarnation 0. A store then turned up with another log of that incarnation, from position 16 on.
A second restore gave it up, with a `--branch` that named the restored cluster's log. A feed could still resume from position 20 of incarnation 0, whichever log it had read.

**Cause.** There were three. The first `Restored` entry after an incarnation fixed the limit on its cursors, and no later entry could lower it. A plan doubted a fork only under `--branch`,
and only if the fork was under the kept incarnation's prefix. And `open` looked only for forks of the incarnation that had just been restored.

**Fix.** The checker finds *forks*, for the planner and for `open` alike: places where a committed log that is given up has another entry than the kept log, and neither entry is a `Restored`.
A plan doubts everything from the first fork whose cursors the ledger would accept, and `open` refuses while there is one. `check_cursor` applies each restore's doubt to every earlier incarnation.
A count of 2³² − 1 means "at least that many", and then no earlier cursor is accepted. No layout changed, so this holds at every level.

| Option | Why, or why not |
|---|---|
| Each doubt reaches all earlier incarnations (chosen) | It sends every feed back to the fork, once. That is needed: a consumer may have read the fork, resumed in the next incarnation before the fork was known, and now hold a cursor of that one. It also renews the seals, so a payment of the fork cannot be returned |
| `GaveUp` names its incarnation, and lowers only that limit | It misses the cursor that was carried forward, changes the API, the receipts and three clients, and helps only from level 4 |
| A cursor carries a block's hash | It would cover forks that no source shows, but cursors that consumers have stored have no hash |
| Compare blocks, and not entries | A batch that a restore cut short has another hash, so every later plan would have sent the feeds back to it |

**What is left.** A fork that no source shows, or whose place in the kept log cannot be read, is not found.

**Tests.** `a_cursor_from_a_fork_of_an_earlier_incarnation_is_refused`, `a_fork_from_two_restores_ago_keeps_the_ledger_closed_and_sends_feeds_back_once`,
`a_later_restores_doubt_reaches_the_cursors_of_every_earlier_incarnation`
