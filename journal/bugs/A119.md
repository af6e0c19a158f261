# A119: giving the CA a new key under the same name counts as two changes of environment

**Status:** fixed

**How it showed.** In the review of [A54](A54.md). While both certificates of the CA were trusted, the digest covered both keys. After two changes a cold start can wait ([A56](A56.md)).

**Cause.** The replica's own CA was picked out by its subject alone.

**Fix.** The authority key identifier in the replica's certificate picks among CAs of one subject. RFC 5280 requires it. If it is absent, they all still count.

**Test.** `trusting_a_second_ca_of_the_same_name_does_not_change_a_replicas_environment`

**Cost.** None.

**Review.** Read, and its test was rerun. Nothing found.
