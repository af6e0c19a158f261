# C17: a raise of the level is reported as not logged, and takes effect

**Status:** fixed

**How it showed.** The primary was killed while a `RaiseLevel` was in flight. The call ended with `FAILED_PRECONDITION`,
and then every replica moved to the new level.

**Cause.** The primary compared the request with the applied level, although a copy of it was in the part of the log
that it had not applied.

**Fix.** The primary judges a raise only when it has applied its view's starting log and every raise that it has sealed.
For one call timeout it refuses other copies of a request that it has refused. A frontend ignores the refusal of an
earlier primary, since it has sent the request to a later one.

**Test.** `rule_18_a_raise_that_is_in_the_log_is_not_refused_when_a_replica_goes_away`,
`rule_18_a_late_copy_of_a_refused_raise_is_refused_too`

**Cost.** The very same request is refused for four seconds after the missing replica is back. A new request is not.

**Review.** It held. A new test covers the earlier primary: `rule_18_an_earlier_primarys_refusal_of_a_raise_is_not_passed_on`. A refusal
says nothing of an earlier call that got no answer, and the clients report that case as unknown.
