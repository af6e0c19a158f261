# K52: a connection outlives its intermediate certificate

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** A bank stayed connected, and could pay, after the certificate that vouched for it had expired.

**Cause.** Only the holder's own certificate was watched.

**Fix.** The chain is verified again whenever one of its certificates expires. Closing at the earliest expiry would be simpler, but would cut off every connection that presents a spare, expired certificate.

**Test.** `a_connection_does_not_outlive_its_intermediate_certificate`

**Cost.** Each handshake parses its chain once more.
