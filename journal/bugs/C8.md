# C8: `post`, `void` and `return` with `--id`, run again, say that there is nothing to act on

**Status:** fixed

**How it showed.** The second run exited with 4 after money had moved, if the hold or payment had left the ID window, or if `--id`
was the payer's UETR.

**Cause.** The commands looked for the hold or payment first, and failed before `--id` was looked up.

**Fix.** If that search fails, they look up `--id`, in the archive too. If it closed this hold or returned this payment, the
command is compared with it as usual. If it did something else, the exit code is 6. To compare `--sender` and the amount, they search
backwards from that entry for the hold, or look at the time of the payment.

**Test.** `posts_voids_and_returns_of_what_has_left_the_window_can_be_run_again`,
`a_payee_that_uses_the_payers_id_as_its_own_can_run_the_command_again`

**Cost.** Running a `post` or `void` again searches the archive back to its hold. If that outlasts the deadline, it exits with 5, and gives the
position at which the hold was closed.

**Review.** A full `post` was reported as done after a partial one, and so was a command with another `--sender`. Both now exit with 6.
