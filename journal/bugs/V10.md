# V10: `certs --issue` names one CA and signs with another

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With both CAs in `ca.pem`, as during a change of CA, a good certificate was replaced by one that nobody accepts.

**Cause.** The first certificate in the file was taken as the issuer.

**Fix.** The issuer is the certificate that has the public key of `ca.key`. If none has, nothing is written.

**Test.** `a_certificate_is_issued_by_the_ca_whose_key_signs_it`.

**Cost.** None.
