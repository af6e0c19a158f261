# W102: a restored founder whose certificate is denied does not say so

**Status:** fixed

**Found by** a review of the open bugs, by a model.

**How it showed.** A restore makes founders again, and the log keeps its denials ([V8](V8.md)). The plan warned of replaced founders only. A replica that started with its old certificate said only that its peers were out of touch.

**Cause.** Nothing compared a replica's own certificate with the denials.

**Fix.** The status now names the denied certificate and the cure, whatever led to the denial. A new certificate ends the wait with no restart.

The wait itself must stay. In one history the operator starts a founder with its old certificate, and in another a thief does. The peers see the same handshake, so whatever admits the first admits the second. Nor can a plan refuse, since it does not know which certificates other machines will be given.

**Test.** `a_restored_founder_says_that_its_certificate_is_denied_and_joins_with_a_new_one`

**Cost.** An operator's status call verifies one certificate chain.
