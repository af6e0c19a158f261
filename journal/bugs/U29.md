# U29: an upgraded gateway drops a result whose name the old one had used

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** A gateway of 0.4.0 reported a payment as settled. After an upgrade and a restore, the message was sent again and rejected, but the only result in `out/` still said settled.

**Cause.** 0.4.0 kept no `told/`, so the name was given out again, and the file that was there was kept.

**Fix.** A result's name that is in `out/` counts as taken if that file says otherwise. One that agrees keeps the name, so that an entry which is handled again is not reported twice. If the bank has already removed the old file, nothing records its name, and it is still used again. Credits keep their names, which have their positions in them, so that one which is handled again is not made twice.

**Test.** `test_a_name_in_out_is_not_given_again_although_told_lacks_it`
