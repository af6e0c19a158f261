# W191: a late repeat of a version 7 ID is called a conflict

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** [W144](W144.md) remains for version 7 IDs. Once a different transfer under the ID had got `TOO_OLD`, the Python client called the unchanged repeat of the paid one a conflict. No money moved. The other clients have the same logic.

**Fix.** None was tried, and it has no test.
