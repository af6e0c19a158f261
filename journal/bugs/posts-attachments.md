# A look-up of many holds leaves out their posts' attachments

**Status:** fixed

**Found by** an independent test's reading of the code, by a model.

**How it showed.** Beyond 256 posts with the longest attachments, the rest were shown with none.

**Cause.** An answer has 1 MiB of attachments. The clients asked again for transfers, but not for holds.

**Fix.** All three clients ask again.

**Test.** The conformance case `more posts' attachments than one answer holds are shown with their holds`.

**Cost.** More calls, only for such an answer.
