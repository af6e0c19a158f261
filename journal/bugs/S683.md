# S683: the gateways paid a queued retry of a lost refusal, and failed when they were fenced

**Status:** fixed

**Found by** the review of K30, and the plan for level 7, both by models.

**How it showed.** A message was rejected, and a restore lost the refusal. A copy in `in/` was then paid. With level 7's waits, a fenced message went to `bad/`, and a fenced post ended the payee's gateway.

**Cause.** A gateway kept no record of rejections, and named each incarnation as soon as its feed reached it. In incarnation 0 it named none, so a message that was dated ahead passed the fence by its date.

**Fix.** The gateways [take the three steps](../gateways-after-a-restore.md), and always name the incarnation in which they last finished the first two.

**Test.** `examples/iso20022/test_restores.py`

**Cost.** One more flushed file for each rejection. After a restore, a payer's gateway sends nothing while a rejected hold is open again, which lasts at most the scheme's timeout.
