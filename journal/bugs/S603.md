# S603: a failed read says that a write may or may not have run

**Status:** fixed

**Found by** an independent test of 0.6.0.

**Cause and fix.** Reads and writes share three rejections. Their messages now say "if the call was a write". No test matches those words.
