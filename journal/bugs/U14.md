# U14: the payee's gateway cannot return a weekend's payment after the ID window

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A pacs.004 quoted a settlement date two days after the payment. Once the payment had left the window, the return went to `bad/`: "that sender made no payment".

**Cause.** The Java client searched the window and a day around the date. Unlike the Python and Rust clients, it did not ask for the IDs that the ledger keeps for good.

**Fix.** `returnable` sets `include_kept`. From level 5 that finds every UETR, whatever date is quoted. The client's look-up for a repeated transfer already set it.

**Test.** `FirstIdsTest.anIdThatIsKeptIsFoundWhateverDateIsGiven`

**Cost.** A read of the archive for an old payment. An ID that the ledger has forgotten, below level 5 or under `--id-with-date`, still needs a date within a day of the payment. That return goes to `bad/` with its reason, and can be mended.
