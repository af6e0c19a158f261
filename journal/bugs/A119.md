# A119: giving the CA a new key under the same name counts as two changes of environment

**Status:** fixed

**How it showed.** In the review of [A54](A54.md). While both certificates of the CA were trusted, the digest covered both keys. After two changes a cold start can wait ([A56](A56.md)).

**Cause.** The replica's own CA was picked out by its subject alone.

**Fix.** The authority key identifier in the replica's certificate picks among CAs of one subject. If it is absent, the signature does.

**Test.** `trusting_a_second_ca_of_the_same_name_does_not_change_a_replicas_environment`,
`a_replicas_own_ca_is_told_from_one_of_the_same_name_without_a_key_identifier`

**Cost.** None.

**Review.** Six kinds of certificate from OpenSSL were tried. The three with no key identifier still changed the environment, which is now mended.
