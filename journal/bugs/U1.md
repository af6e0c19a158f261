# U1: a return by ID pays back another payment

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A bank had used one UETR twice, a window apart. A return of the first paid back the second.

**Cause.** Each search stopped at an accepted entry in the window.

**Fix.** If the ID is random and may have been forgotten, the archive is searched too. Python and Java choose the use with exactly the given date. Otherwise the caller must give the position.

**Test.** `the_commands_say_what_became_of_a_payment_from_before_the_window`.

**Cost, and what is left.** On a ledger that has forgotten random IDs, a return by such an ID needs the archive, a date in the window, or a position. `lookup` still shows only the newest use.

# U1 (0.6.0): one bank's repeated hold gives other banks each other's answers

**Status:** fixed

**Found by** an independent test of 0.6.0, on six real replicas with default settings and no fault.

**How it showed.** A bank repeated a hold with a timeout of 2^31 - 1 seconds. Each later request in that batch got the next request's answer: "accepted" for payments
that were never made, and "refused" for ones that were. The log and the balances were right, and nothing was reported.

**Cause.** Two mistakes met.

1. The compact form stores a timeout as `units << 2 | unit`. The writer did that in 64 bits, and the reader accepts 32. So a timeout of 2^30 s or more, other than a whole number
   of minutes, made an entry that nobody could decode. Only a repeat may have such a timeout, which [S370](S370.md) allowed after the round-trip test had been written for timeouts of up to 30 days.
2. A request with a malformed entry becomes placeholders and has no result. The primary and the distant frontends handed results out by index.

**Fix.** The writer falls back to the long form. The reader is unchanged, so stored logs replay as they did. A result now has its request's ID, length and index in the batch, and
`crates/replica/src/request/matching.rs` gives it only to that request. Anything else is no answer, and raises `MendlogResultMismatch`.

The index is needed as well as the ID, because two requests in one batch can have the same ID and length and other contents. A mismatch sends the caller nothing, instead of a new kind of rejection:
the frontend's resend then finds the true first answer if there is one, and the deadline gives an unknown outcome if not. That needs no new message, so it works beside 0.6.0.

**The same kind, elsewhere.** The new property test found one more value that validation admitted and the log's reader refuses: a denial of `bank-0-readonly`. The API's parser
never makes it, and validation now refuses it too. The test also showed that `is_of_unknown_kind` does not list the `Restored` entry with limits. That is consulted only for a malformed entry, and stays as it is.

**Tests.** Each of these failed without its part of the fix, apart from the last, which pins the replay.

- `every_admitted_request_decodes_to_itself_with_every_field_at_its_edges`
- `a_hold_that_is_repeated_with_the_longest_timeouts_changes_no_other_answer`
- `a_request_that_cannot_be_decoded_has_no_result_and_the_others_keep_their_own`
- `requests_that_0_6_0_logged_undecodably_stay_placeholders`, on files that 0.6.0 wrote

Random runs of the simulator now repeat holds with such timeouts, and fail on any mismatch.

**Cost.** 40 more bytes for each result in memory, and one comparison. While the primary runs 0.6.0, a newer frontend can check only the length of its answers, so the bug lasts until the primary is upgraded.
