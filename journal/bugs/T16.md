# T16: one flipped bit makes a replica sign with another key

**Status:** fixed

**Found by** an independent test of disk faults under load, by a model.

**How it showed.** A bit flipped in a replica's `.receipt-key`. It silently took the result for a new key, and with a site down no receipt verified.

**Cause.** Any 32 bytes are a key, and the file was read again every five seconds.

**Fix.** A process keeps its first key, and reports a file that differs. It does not overwrite the file, which may be an operator's new key. A file that a replica makes now begins with a checksum, which readers of PEM skip.

A file from the operator or from 0.4.0 has none. Damage to it while the replica is stopped still gives a new key, and the alert `MendlogReceiptKeyChanged`.

**Test.** `a_flipped_bit_in_a_pem_file_is_never_taken_for_a_new_key`

**Cost.** A change of key needs a restart, as the manual already said.
