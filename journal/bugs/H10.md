# H10: a cursor from a fork of an earlier incarnation is accepted

**Status:** open, untouched

**How it showed.** A ledger was restored with positions 1 to 20 of incarnation 0. A store then turned up with another log of that incarnation, from position 16 on.
A second restore gave it up, with a `--branch` that named the restored cluster's log. A feed could still resume from position 20 of incarnation 0, whichever log it had read.

**Cause.** The first `Restored` entry after an incarnation fixes the limit on its cursors, and no later entry can lower it. A plan that keeps incarnation 0 itself, with `--from-incarnation 0`, sets the right limit.
`open` asks for that plan if it finds a fork of the incarnation that was just restored. It gives up any older fork on a token.

**Options, none built.** `GaveUp` could name its incarnation, and lower that limit. That changes the API, the receipts and three clients, and helps only from level 4.
Or `check_cursor` could apply each restore's doubt to all earlier incarnations, which would also send every present feed back to the fork.

**Test.** `known_bug_h10_a_cursor_from_a_fork_of_an_earlier_incarnation_is_refused`
