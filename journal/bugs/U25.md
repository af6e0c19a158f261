# U25: the payee's gateway settles for an IBAN that is commented out

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** With `# IBAN closed` in `customers.txt`, a payment to that IBAN was posted.

**Cause.** The gateway took every IBAN anywhere in the file.

**Fix.** It reads whole lines. `#` begins a comment, and any other text stops it from starting, with a message that quotes the line.

**Test.** `test_only_a_whole_line_names_a_customer`

**Cost.** None.
