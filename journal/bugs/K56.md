# K56: an empty successor cannot be the fourth voter

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** Three voters ran on, and a successor returned with an empty or old disk. Nothing was served, although an empty founder would have done. With five voters, a cold start needed `mendlog recover`.

**Cause.** A successor took its seat only on the word of a serving peer, and no view could serve without it. A bare majority of five also waited for an answer from a vacant seat.

**Fix.** A member also takes a seat if three caught-up voters, or a majority of any voters, have given or promised it one, and none of them lacks that roster's cold start.
That holds only for the member that gains the seat, so nobody is retired or removed on such a word. It sits as an empty replica, and stores the roster only once a view has committed it.
A vacant seat no longer has to answer before the operator may accept a bare majority's log.

Believing every caught-up peer was rejected: a copy that the archive keeps from serving is caught up too, and could then make real voters exit as removed.

**Test.** `an_empty_successor_is_the_fourth_beside_three_running_voters`, `a_successor_with_a_disk_from_before_its_seat_is_the_fourth_beside_three_running_voters`,
`an_empty_successor_completes_a_bare_majority_of_five_which_the_operator_accepts`, `five_voters_with_an_empty_disk_start_after_a_power_cut_at_any_moment_of_a_replacement`

**Cost.** None.
