# G22: a refused repeat hides its payment from `lookup`

**Status:** fixed

**How it showed.** A dated random ID was paid, and sent again with a new date after the window. That was refused for funds, and `lookup` showed only the refusal.

**Cause.** `lookup` searched the archive only after `TOO_OLD`, or if it found nothing.

**Fix.** It searches after any refusal, and shows both entries. If that search is too long or the archive is down, it still exits with 0, since the refusal is a true entry,
and says that an earlier transfer may have been paid.

**Test.** `a_refused_repeat_does_not_hide_the_payment_from_a_lookup`
