# U14: the payee's gateway cannot return a weekend's payment after the ID window

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A pacs.004 quoted a settlement date two days after the payment. Once the payment had left the window, the return went to `bad/`: "that sender made no payment".

**Cause.** The Java client searched the window and a day around the date. Unlike the Python and Rust clients, it did not ask for the IDs that the ledger keeps for good.

**Fix.** `returnable` sets `include_kept`. From level 5 that finds every UETR, whatever date is quoted. The client's look-up for a repeated transfer already set it.

**Test.** `FirstIdsTest.anIdThatIsKeptIsFoundWhateverDateIsGiven`

**Cost.** A read of the archive for an old payment. An ID that the ledger has forgotten, below level 5 or under `--id-with-date`, still needs a date within a day of the payment. That return goes to `bad/` with its reason, and can be mended.

---

# U14 of 0.6.0: Java said that a payment had never been made, if it was logged over a day after its date

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and commands, by a model.

**How it showed.** A payment that was named by a date three days ago was accepted, and left the ID window. Given that date, `returnable` threw `NotFound`.

**Cause.** It searched only a day on each side of the date, but a payment is accepted for as long as its date is in the window.

**Fix.** It searches on to the start of the window, as Python and Go do.

**Tests.** `aPaymentThatWasLoggedDaysAfterItsDateIsFoundBesideALaterOne`.

**Cost.** The search for a payment that was never made is longer.
