# C7: `post` settles an intermediary's outgoing hold instead of asking which

**Status:** fixed

**How it showed.** A bank had an incoming and an onward hold with one UETR. `post UETR` paid out on the onward one.

**Cause.** A look-up with no sender gives only the caller's own entry if it has one. `void` and `return` used the same look-up.

**Fix.** If the caller has an entry, the commands also search the window by time, which gives every sender's. They ask for
`--sender` if there are two. Another sender's transfer that has left the window cannot be found without its sender, so once the window
has moved, they always ask for it.

**Test.** `an_intermediary_is_asked_whether_it_means_the_incoming_or_the_outgoing_transfer`,
`posts_voids_and_returns_of_what_has_left_the_window_can_be_run_again`

**Cost.** Up to two more reads for each command. With an archive and TLS, `post`, `void` and `return` need `--sender` with an ID.

**Review.** At first only a bank's own hold needed `--sender`. A third bank's recent hold or payment of a penny, with the same ID, was then posted or
returned in place of the older one, with exit code 0. That is fixed.
