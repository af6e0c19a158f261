# K215: an import exited with 2 and paid nothing, in two long runs with faults

**Status:** fixed

**Found by** the black-box lab, which did not keep the message.

**How it showed.** In each run, one import of 300 lines exited with 2. The ID window was ten seconds.

**Cause.** It is not known which of two it was. Both need a stall that outlasts the window.

1. The run's own date left the window before its trial of the clock. It then said that this machine's clock was wrong, and exited with 2, which is not retried. This was reproduced, and is a wrong diagnosis.
2. The lab gives half of its imports `--new`, kills them, and runs them again. If the name's marker has left the window by then, `--new` stops the run, as documented.

**Fix.** If the run's date is refused, the import tries the present time. If that passes, it says that it was held up, and exits with 5. The lab now keeps the message with each line of such an import.

**Tests.** `an_import_that_is_held_up_for_a_whole_window_does_not_blame_the_clock`.
