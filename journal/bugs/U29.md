# U29: an upgraded gateway drops a result whose name the old one had used

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** A gateway of 0.4.0 reported a payment as settled. After an upgrade and a restore, the message was sent again and rejected, but the only result in `out/` still said settled.

**Cause.** 0.4.0 kept no `told/`, so the name was given out again, and the file that was there was kept.

**Fix.** A result's name that is in `out/` counts as taken if that file says otherwise. One that agrees keeps the name, so that an entry which is handled again is not reported twice. If the bank has already removed the old file, nothing records its name, and it is still used again. Credits keep their names, which have their positions in them, so that one which is handled again is not made twice.

**Test.** `test_a_name_in_out_is_not_given_again_although_told_lacks_it`

# U29 (0.6.0): `load` exited with 0 although the ledger had transfers that the files lacked

**Status:** fixed

An independent test of 0.6.0 found it. After the last line was taken out of a loaded file, the same command succeeded.

`loaded_earlier` stopped reading the log when the files ran out. It now reads to the end, and names the first transfer that the files lack. A run also looks for a rival's transfers after its own, before it reports success.

A run that is given only files of accounts compares no transfers. Accounts that the files lack are not looked for, since they may be given in several runs. `reconcile` lists any of those that has a balance.

Test: `a_bad_line_is_named_and_the_load_goes_on_once_it_is_corrected`.
